# Two crossed forced acquisitions of a group ended with an unknown outcome

**Found by** the [review of changed tests](../../measurements/test-review.md): 18 of 200 seeds, and none on 0.4.

**Trace.** Each writer owned one of two keys. Both were preempted, and asked different origins to run both phases. One origin had appended its records when the other's promise arrived, so it answered `StatusUnknown`.
The other writer then took both keys. The first ran phase 1 again, and found that its own key had a new owner.

**Cause.** 0.5 repeats an unanswered `Force` only against the owner that it was replacing, and judged that for each key alone. But the second key still had its old owner and lineage, which shows that the acquisition, being atomic, was not applied.

**Fix.** The members are judged together, as those of any commit are. One key that another name still has as before permits the repetition. A key that was the writer's own shows nothing. 20,000 crossings had no unknown outcome.

**Not chosen.** Sending both requests to one origin only lowers the rate. The gap of 10,000 generations would also show it, but exists only for clients of 0.4.

**Cost.** If the attempt was saved, and the old owner has taken that one key back with the same lineage, the repetition also takes the others from whoever has them. The call is still running, so it acts as one later `Force`.

**Tests.** `TestCrossedForcedAcquisitionsBothSucceed` and `TestGroupIsForcedAgainOnlyIfAForeignKeyShowsThatItWasNotTaken`.
