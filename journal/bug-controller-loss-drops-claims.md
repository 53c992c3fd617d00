# A name that is reopened after the loss of the controller has no claims (open)

**Found by** the tester of reopenings and recoveries, a model, on real processes. `544aa63` has it too.

**How it shows.** Nine nodes lose every controller replica, and `recover` runs. A name is reopened on the same client, or its agent restarts cleanly with `--take-over`.
`Put` or `SET` then creates a key again that a buyer took and deleted. A writer that is not reopened refuses it.

**Cause.** The controller has no entry for the name, so the open's `SeenEpoch` is 0. `joinEpochRun` starts a new run, and `restoreClaims` ignores the agent's snapshot.

**Not fixed.** With a previous epoch of 0, the writer could continue the newest run and accept the snapshot. Those claims may be outdated, if another process had the name meanwhile. It was not tried.

**Test.** `TestReopenedWriterRefusesASoldKeyAfterTheControllerWasLost`, expected to fail.
