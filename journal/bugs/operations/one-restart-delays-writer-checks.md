# `put` timed out in a healthy cluster after one node's restart

**Found by** the tester of the controller's fixes, a model. It was a regression of [the wait for reconnections](writer-idle-after-restart.md).

**How it showed.** One of five nodes restarted. `put` and a new agent, both with `--timeout 1s`, then failed.

**Cause.** The check for a live process waited if any node asked for it, although the others had kept their connections.

**Fix.** It waits only if most answering nodes ask for it. An open announces the writer to every running node. After a removal, all nodes ask.

**Test.** `TestWriterCheckAsksOnceAfterTheRestartOfAMinority`.

## A writer that only the restarted minority knew

A paused agent had been announced to three nodes of seven, and those restarted together. `put` then fenced it, on real processes.

**Fix.** One node's request is enough for a name that the controller holds open, and for a list of names. The wait no longer counts against the timeout. The same `put` is now refused.

**Cost.** For 3 s after any restart, `writer list`, `writer close`, `import` and the check of a crashed writer's name take 3 s longer.

**Test.** `TestWriterThatOnlyARestartedMinorityKnewCountsAsConnected`, whose controller now reports the name as open.
