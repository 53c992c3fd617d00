# `recover` merged a stale learner, and revived its deleted keys

**Found by** the tester of merges, a model, on real processes. [Merging full nodes and second learners](recover-omits-full-node.md) had caused the first two rows.

| the remaining copies | revived before | after |
|---|---|---|
| A learner that had stopped in its first copy, and a current learner | 61 of 200 | 0 |
| A stale, full learner, and a voter with one later corrupt frame | 50 of 50 | 0 |
| The same, with a learner in maintenance | 50 of 50 | 0 |

**Cause.** A copy was omitted only if another had followed its log to the end, or if its cursors were older than another learner's. Nobody follows a learner's log, and a first copy has no cursor.
Nor does a cursor say what a learner lacks: a comparison or a transfer fetches later states. So omitting by cursors would lose saved writes.

**Fix.** A learner that has stored no change of a range for one pull interval asks for the end of its source's log, and keeps that as an upper bound of its copy.
Any later entry of the range in its own log voids the bound, as does damage. A recovery omits the learner beside a copy that has passed the bound without loss, by a cursor in that log epoch.
Beside three voters, only a learner that has fully pulled its source takes a bound: it may otherwise hold a saved write of an earlier source that this one lacks.

**Failed attempt.** A second rule let the source itself pass the bound, before the first gap in its log. The tester of this change, a model, showed that it never ran, since the node clears its damage before it reports.
Enabled in a patched build, it lost 10 of 50 saved overwrites after a change of source. That led to the condition on three voters, and the rule was removed. The last two rows hold only if the damaged voter was not the learner's source.

**Cost.** One empty pull each time that a learner's range becomes idle. `replica/progress`, `NodeUsage` and `InspectReply` have optional fields.

**Open.** A node that stops while it stores changes has no bound, nor has a voter or a directory of an earlier release. It is merged, as is a learner whose source is the damaged copy, which revives keys:
50 of 50 for a voter that was killed under load. Its last known position is no bound, since it may have fetched the very write that the other copy's damage took.
A bound for it needs the source's position in every reply. `TestRecoveryBesideACopyThatStoppedUnderLoadRevivesNoKey` is expected to fail.

**Tests.** `TestRecoveryOmitsALearnerWhoseBoundAnotherCopyHasPassed`, `TestIncompleteLearnerHasNoBoundInTheLogOfOneOfThreeVoters`, the rest of `internal/replica/copy_bounds_test.go` and `internal/storage/damage_test.go`.
The same tester's mutations showed that no test covered five conditions that void the cursors before a gap, and that a larger fixture had weakened `TestFullVoterAppliesTheDeletesThatItMissed`. Each of those mutations now fails a test.

**Closed in 0.5,** which [merges no incomplete copies](../../decisions/recovery-sources.md), and has deleted the mechanisms above with their tests.
