# Slow nodes flapped, and load turned off the rule that had a backoff

**Found by** a run of 240 nodes on machines that lost up to 75% of their CPU time, which made 7 ring versions a second. A design review by a model found the cause from reading.

**Cause.** Two rules took a node's votes. Lag had a backoff, but demoted nobody if a second node lagged anywhere, or a neighbor was overloaded. Silence, a cut link and a hung disk had no backoff, and ignored both.
A large or busy cluster so used only the second.

**Fix.** One penalty and one hold for all causes, and a voter is compared only with the voters of its own ranges. [The decision](../../decisions/one-demotion-rule.md) has the options and figures.

**Cost.** After a second outage within 42 s, `status` names the node for 21 s more, and spares copy its ranges.

**Tests.** `TestNodeThatIsRepeatedlyStarvedOfCPUIsPromotedWithBackoff`, `TestNodeThatRepeatedlyAnswersItsNeighborsLateIsPromotedWithBackoff`, `TestEverySecondPauseDoublesTheHold`,
`TestAFifthOfTheNodesCanBeDemotedAtOnce`, `TestLargeClusterSpacesTheRingVersionsThatAreNotUrgent`.
