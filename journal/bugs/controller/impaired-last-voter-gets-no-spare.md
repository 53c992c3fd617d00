# An impaired last voter gets no spare

**Found by** the racks tester, a model, on real processes. `544aa63` has it too.

**How it shows.** A range has two voters. One is cut off from two neighbors, and the other dies at the same time. After 30 s, 43 of 200 puts still failed. Without the cut links, none failed after 3 s.

**Cause.** An impaired node counts as down, so `hasCopySource` finds no source, although some nodes reach it.

**Fix.** If a range cannot be copied without one voter that has cut links, that range alone is decided with the other ends of those links as down (`decideRange`).
The usual rules then choose a spare that reaches the voter, and remove the dead one. With the spare as a source, they replace the impaired voter too.

**Rejected on paper.** Preferring the last voter in `findImpairedNodes` would demote every neighbor that it is cut off from, in all ranges.

**Cost.** If only its own rack reaches the voter, that rack has both votes during the second copy.

**Tests.** `TestImpairedLastVoterGetsSpare`, `TestTwoImpairedVotersThatReachEachOtherGetNoSpare`, `TestLastVoterWithStalledDiskIsNoCopySource`.

## A last voter that is cut off from the leader

**Found by** the placement tester, a model, on real processes. While a rack was down, one voter died and the other lost its link to the controller leader. The range saved no write for the 25 to 30 s observed.

**Cause.** That voter is silent and not impaired, so the leader sees two dead voters.

**Fix.** Once a second, the leader asks the other replicas to probe one voter of a range without a quorum that it cannot connect to. It transfers the leadership to the first that reaches it, and the rules above apply.
With 80 simulator seeds, a spare voted within 11 s.

**Failed attempt.** A random choice of the voter, every 3 s, often probed the dead one. One real run in 23 still failed after 30 s, and one seed took 29 s. The voters now take turns.

**Rejected on paper.** A spare for every range with two silent voters would start copies for dead ranges, and could never remove the dead voter.

**Cost and limits.** One election, and four requests a second while a range has no quorum. A leader keeps its role for its first 15 s.
A voter that no replica reaches still counts as dead, and a replica of an earlier release runs no probe.

**Tests.** `TestLastVoterCutOffFromTheLeaderGetsSpare`, and `leader_transfer_test.go`.
