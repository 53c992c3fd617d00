# `put` timed out in a healthy cluster after one node's restart

**Found by** the tester of the controller's fixes, a model. It was a regression of [the wait for reconnections](bug-writer-idle-after-restart.md).

**How it showed.** One of five nodes restarted. `put` and a new agent, both with `--timeout 1s`, then failed.

**Cause.** The check for a live process waited if any node asked for it, although the others had kept their connections.

**Fix.** It waits only if most answering nodes ask for it. An open announces the writer to every running node. After a removal, all nodes ask.

**Test.** `TestWriterCheckAsksOnceAfterTheRestartOfAMinority`.

**Open.** A writer that sends nothing is not announced to nodes that join later. If only a minority knows it and those restart together, it counts as idle until it reconnects, as in earlier releases.
This follows from the code, and `TestWriterThatOnlyARestartedMinorityKnewCountsAsConnected` is the expected failure. Announcing writers to each new member was not tried.
