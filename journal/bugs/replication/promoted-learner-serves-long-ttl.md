# A promoted learner gave the late TTLs of its only source

**Found by** the tester of restarts, a model.

**How it showed.** Two of five nodes were down for 5 s. For a second after their return, `PTTL` was about 6 s too long, in 11 of 35 rounds.

**Cause.** A learner adopts the deadlines of one source, which was the other restarted node. It kept [that status](restarted-voter-serves-long-ttl.md) at its promotion.

**Fix.** A promoted learner gives no TTL, and counts for no cut, until it has completed a pass of every source.

**Rejected on paper.** Discarding the status at a promotion: `/ready` would fail for a whole pass on each healthy node that gains a range.

**Cost.** Until then, the other voters give the TTLs. An export waits for that pass if only one of them is current.

**Test.** `TestPromotedLearnerServesNoLateTTLOfItsOnlySource`. On real processes, no `PTTL` was too long in 53 rounds.
