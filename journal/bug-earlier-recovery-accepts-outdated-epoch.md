# An outdated `IfEpoch` or `Adopt` succeeded after a `recover` by an earlier release

**Found by** a model that read the code. A test confirmed it. It was not staged on real processes.

**How it showed.** A recovery on `544aa63` lost the open that gave a name the epoch E+1. After the upgrade, `IfEpoch(E)` and `Adopt` of E succeeded, and fenced the running writer.

**Cause.** `checkLostEpochs` asked the nodes for a successor only if the entry had `MayHaveSuccessor`. An earlier release neither sets that flag, nor keeps it in a snapshot.

**Fix.** A recovery also sets `AreSuccessorsMarked`, which an earlier release drops together with the flags. Without it, the leader asks the nodes unless the table shows that E+1 was issued:
another name has it, or `RecentOpens` has an open of that group at or after it. A second recovery turns that result into flags.

**Cost.** A fence that an earlier release stored counts as announced, and so does any fence while a member runs such a release. So after a recovery by an earlier release, the name that was opened last before it may need `--take-over` once.
After 4,096 later opens, so may another name that has not been opened since.

**Test.** `TestOutdatedEpochIsRefusedAfterARecoveryByAnEarlierRelease`.
