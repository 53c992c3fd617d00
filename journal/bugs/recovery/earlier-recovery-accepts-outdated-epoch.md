# An outdated `IfEpoch` or `Adopt` succeeded after a `recover` by an earlier release (partly open)

**Found by** a model that read the code. A test confirmed it.

**How it showed.** A recovery on `544aa63` lost the open that gave a name the epoch E+1. After the upgrade, `IfEpoch(E)` and `Adopt` of E succeeded, and fenced the running writer.

**Cause.** `checkLostEpochs` asked the nodes for a successor only if the entry had `MayHaveSuccessor`. An earlier release neither sets that flag, nor keeps it in a snapshot.

**Fix.** A recovery also sets `AreSuccessorsMarked`, which an earlier release drops together with the flags. Without it, the leader asks the nodes about the name that was opened last in its group,
and refuses E if the writer of E+1 has sent a request to a running process. A running writer sends one every second.

**Failed attempt.** Refusing E whenever the nodes could not rule out a successor [blocked takeovers](earlier-recovery-blocks-takeover.md).

**Test.** `TestOutdatedEpochIsRefusedAfterARecoveryByAnEarlierRelease`.

**Open.** E is still accepted if its successor has reached no upgraded node since that node started, as when it has stopped. The fences are then the same as after a recovery that lost nothing.
It is also accepted after 4,096 later opens if the table has another lost epoch past E, which a lease renewal has restored.
`TestEpochBeforeAStoppedSuccessorIsRefusedAfterARecoveryByAnEarlierRelease` is the expected failure.
