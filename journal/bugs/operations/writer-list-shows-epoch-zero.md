# `writer list` showed epoch 0 for a new writer

**Found by** the tester of the controller's fixes, a model.

**How it showed.** A name that was opened during [the wait for reconnections](writer-idle-after-restart.md) had epoch 0, like one that a recovery has lost.

**Cause.** `ListWriters` read the controller's table only before the wait.

**Fix.** It reads the table again for connected names that the first read lacks, at the cost of one request. `writer close` skips those names, so it still uses only epochs from before the check.

**Test.** `TestWriterListHasTheEpochOfANameOpenedDuringItsCheck`.
