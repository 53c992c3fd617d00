# Two agents with one name both started just after a restart

**Found by** the tester of the controller's fixes, a model. It was a regression of [the wait for reconnections](writer-idle-after-restart.md).

**How it showed.** After a node's restart, two agents started under one name, 1.5 s apart. Neither exited in 8 of 8 rounds, and the first was fenced in 5.

**Cause.** Both checks ended at the node's deadline, so both found the name free.

**Fix.** A check that waits takes 3 s from its own start, so the later one sees the earlier one's open. [Checks that start within milliseconds](concurrent-name-checks.md) needed another fix.

**Cost.** The wait for a free name is the full 3 s.

**Test.** `TestEachWriterCheckWaitsFromItsOwnStart`.
