# A name that is reopened after the loss of the controller had no claims

**Found by** the tester of reopenings and recoveries, a model, on real processes. `544aa63` has it too.

**How it shows.** Nine nodes lose every controller replica, and `recover` runs. A name is reopened on the same client, or its agent restarts cleanly with `--take-over`.
`Put` or `SET` then creates a key again that a buyer took and deleted. A writer that is not reopened refuses it.

**Cause.** The controller has no entry for the name, so the open's `SeenEpoch` is 0. `joinEpochRun` starts a new run, and `restoreClaims` ignores the agent's snapshot.

**Fix.** Claims are dropped only if the name's previous epoch is above theirs, which shows another process. A lower one means that the controller has lost or evicted the name.
That also covers a recovery from an outdated replica. An open without a reply counts toward the run under the same rule.

**Cost.** If another process had the name in an epoch that the controller has forgotten, the claims are outdated. A key that it deleted then needs `Acquire`, if it was released or its slot had a sale.

**Tests.** `TestReopenedWriterRefusesASoldKeyAfterTheControllerWasLost` and `TestClaimsOutlastTheControllersLossOfTheirEpoch`.
The case "other epoch" of `TestSnapshotPassesOnlyValidClaims` had a snapshot from a later epoch, which is this bug. It now has one from an earlier epoch.
The tester's five cases pass on nine real nodes.
