# `recover` omitted a full node, or a second learner

**Found by** the tester of recoveries, a model, and by a developer's review of [the choice of sources](recover-revives-keys-beside-learner.md).

**How it showed.** The last voter had lost a segment, whose keys a full learner still had. `recover` started from the voter alone, and the learner dropped them.
A node that filled during a merge kept its range waiting for space.

**Cause.** A merge ended only when each source had pulled the other, which a full node cannot do. So the choice of sources left such a node out. It also took at most one learner.

**Fix.**

- Space has no part in the choice. A second learner is omitted only if the first has no gaps and has followed a voter's log further.
- A full source that distrusts its disk refuses ordinary pulls, so the other makes a restoring pull of it. Neither saves a write without the other, so the puller then has every write, and reports that it has caught up.
- The controller then makes the full source a learner, if that waits for space or another learner can take its vote. A recovery beside a full source replaces the range's down nodes at once.

**The endless comparison** of an earlier attempt had its cause in the source. A transfer had filled its disk, and the entries that awaited a sync exceeded its retained log.
So the only cursor that it could give was already truncated, and each resync started another. That needs a small `--log-retention-bytes`. The source now refuses that cursor until it has synced more.

**Cost.** If neither source has space for the other's keys, the range waits, where it lost them before (`TestMergeEndsAlthoughBothVotersFill`). The earlier of the two can revive deleted keys, as in any merge.

**Open.** A learner's cursors do not show what it has fetched in an unfinished comparison (`TestRecoveryKeepsWhatAnEarlierLearnerHasFetchedSince`). Merging every such learner would revive its deleted keys beside one that is current.
A merge has at most two sources. The loss is not fixed, but the listing of `recover` now names each discarded copy that no source is known to contain
(`TestRecoveryNamesEachCopyThatItOmits`, and three damaged directories on real processes). Such a copy need not have any further write.

**Tests.** `TestRecoveryKeepsWhatOnlyAFullNodeHas`, `TestMergeEndsAlthoughOneVoterFills` and `internal/replica/merge_test.go`.

**Closed in 0.5,** which [merges no incomplete copies](../../decisions/recovery-sources.md), and has deleted the mechanisms above with their tests.
