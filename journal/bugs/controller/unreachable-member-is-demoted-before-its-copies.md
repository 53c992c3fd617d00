# A member that accepted no connection was demoted before its successors had their copies

**Found by** the controller tester, a model, on real processes. [The replacement of such members](unreachable-node-votes.md) caused it.

**How it showed.** In one of two runs, six ranges had two voters 2 s after the move began. One crash then failed 65 of 200 puts.

**Cause.** A learner may select that member as its source. It moves to another voter, but keeps probing the member and reports a cut link, for which `findImpairedNodes` demoted the member.

**Fix.** `canMoveWithoutLink` ignores a report about a running, replaced member that accepts no connections. The report still counts if both ends vote in one range, or if the member is the only source of a range.
It also counts once the leader reaches the member, which otherwise would take back its arc and could have the learner demoted in its place. The rule only withholds a demotion: votes move by the same swaps.

**Cost.** None measured.

**Tests.** `TestUnreachableNodeVotesUntilItsSuccessorsDo`, and the two after it in `placement/impairment_test.go`.
