# A full node never applied the deletes that would free it

**Found by** the storage tester and the replication tester, both models.

**How it showed.** One node filled its disk or index, and was removed from its ranges. After 90% of the keys were deleted it stayed full. A node that returned after its keys
had turned over copied the new ones before it dropped the old ones, and filled up in the same way.

**Cause.** A stream works on one batch at a time, which makes purges safe. A full node fetches no value, so the first batch that needed one never ended. A transfer only adds keys.

**Fix.** A stream that has waited for space for 1 s abandons its batch and runs a comparison of headers that applies only what frees space (`reclaim.go`):

| role | applies | afterwards |
|---|---|---|
| Voter | Newer saved tombstones of held keys. They are chosen, so their order does not matter | Pulls from its old cursor |
| Joining learner | Those, and drops the keys that its source lacks, as any resync does | A new resync |
| Other learner | Drops absent and deleted keys and, on a full disk, values that a smaller one has replaced | A new resync. It needs two more epochs to vote, each with a resync of its own |

A learner also runs that pass before its first transfer, unless its index and its disk have room for as much again. It leaves a silent source during a pass.

**Rejected on paper.** Dropping the whole range: a node that is too small would copy and drop forever, and `recover` would lose a source.

**Cost.** A pass makes the source list every key that differs, so passes take at most a fifth of the time. A learner that was full for a second resyncs.

**Left.** A full voter cannot drop keys. [Its purges](full-voter-never-purges.md) free its index.

**Tests.** `TestFullLearnerFreesTheSpaceOfDeletedAndShrunkValues`, `TestFullLearnerLeavesASilentSource`, `TestFullVoterAppliesTheDeletesThatItMissed`, `TestReturningLearnerDropsBeforeItCopies`.
