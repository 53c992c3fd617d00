# After a `recover` by an earlier release, `Adopt` refused lapsed names (partly open)

It broke the promises of `Adopt` and `IfEpoch`. It was a regression of [the check for an outdated epoch](earlier-recovery-accepts-outdated-epoch.md), and is in no release.

**Found by** the tester of writer names, a model, on real processes.

**How it showed.** A `recover` on `36fdf8d` or `544aa63` lost nothing. Over 4,096 other opens followed, five zones crashed, and the nodes were upgraded.
Each `Adopt` was refused. The names then counted as alive, without a lease and at an epoch that they never had, so no takeover loop tried again.

**Cause.** `RecentOpens` no longer had the lost group, so the leader asked the nodes for a successor of every name.
It took a fence that an earlier release had stored, and any reply of such a release, for a successor.

**Fix.** Where an earlier release has run the recovery, only proof counts: a node has had a request with that epoch since its process started (`WriterFence.IsUsed`, an optional field).
If `RecentOpens` lacks the group, only the name with its highest epoch in the table needs the query. A later recovery no longer turns the doubt into `MayHaveSuccessor`.

**Cost.** A successor that has stopped is not detected.

**Test.** `TestLastEpochIsAcceptedAfterALosslessRecoveryByAnEarlierRelease`. On real processes all five names are adopted, also beside a node of `36fdf8d`.

**Open.** After a recovery by this release, a name with `MayHaveSuccessor` is still refused if an earlier release stored its fence, or runs on a member.
That is the name that the replica saw opened last, and each one restored from the log or the history. The same fence may be that of a lost open, and there the refusal is the safe choice.
The name is then reported as alive, and can be adopted at that epoch. `TestEpochThatLapsedBeforeTheUpgradeCanBeAdoptedAfterARecovery` is the expected failure.
