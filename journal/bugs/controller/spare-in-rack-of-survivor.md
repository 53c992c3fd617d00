# A spare voted from its survivor's rack, although another rack could

**Found by** the membership tester, a model, on real processes.

**How it showed.** Racks a, a, b, b, c and c. A range lost two voters, and got a spare in the rack of the third, although other racks had healthy nodes. It kept those two voters.
When that rack was lost, so were 36 of 200 acknowledged writes in one case, and 73 in another.

**Cause.** The rack was only a preference among the nodes that could start a copy at that moment. A learner left from an earlier restart was taken whatever its rack,
and a node at its limit of concurrent copies was skipped. Nothing repaired two live voters in one rack.

**Fix.** If a range's target spans three racks, a learner that shares a running voter's rack joins only if no other rack has a node that can (`mustYieldToOtherRack`). That is checked again before it votes.
The rack is chosen before the copy limit applies. Two or three voters in one rack get a spare as soon as another rack has one, and a swap does not remove the last voter outside a rack.
A range with one voter, whose other disk was lost, now gets a spare too.

**Cost.** A range without a quorum waits for a copy to another rack, and for a free copy slot there, even if its survivor's rack has a current learner.

**Tests.** `TestLearnerInRackOfSurvivorDoesNotVoteIfAnotherRackCan`, `TestCopyLimitDoesNotSelectSpareInRackOfSurvivor`, `TestVotersInOneRackGetSpareFromAnother`,
and `TestNoRackKeepsQuorumWhileAnotherRackRuns`, of whose 150 random schedules 108 failed before.
