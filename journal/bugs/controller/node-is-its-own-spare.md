# A node was demoted without a spare

**Found by** the tester of the core, a model. In a cluster of 3, a disk stalled for 5 s. The range had two voters for 24 s after that, and for 45 s after a second stall.

**Cause.** The stall had made the node a learner, and `hasSparesFor` accepted any healthy learner as the spare, also the node itself. The check also ignored racks and the spare's own speed, and ran only at the start of a demotion.

**Fix.** A spare is another node that may vote in the vacated rack and is not slow. A hold ends when no spare is left, and a spare's copy starts in an overload too.

The tester of limits, a model, once saw the only fast node of three demoted when the two others got their CPU back. That was not reproduced on processes. From the code: both answer its probes late, so it has the most cut links, and the rule for those
kept the nodes with the fewest. It now keeps first those that have not been starved. The test sets that state directly.

**Tests.** `TestNodeWithoutASpareIsNeverHeld`, `TestHoldEndsWhenItsOnlySpareFails`, `TestFastNodeBetweenTwoStarvedOnesKeepsItsVotes`.
