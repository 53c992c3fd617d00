# An impaired last voter gets no spare

**Found by** the racks tester, a model, on real processes. `544aa63` has it too.

**How it shows.** A range has two voters. One is cut off from two neighbors, and the other dies at the same time. After 30 s, 43 of 200 puts still failed. Without the cut links, none failed after 3 s.

**Cause.** An impaired node counts as down, so `hasCopySource` finds no source, although some nodes reach it.

**Fix.** If a range cannot be copied without one voter that has cut links, that range alone is decided with the other ends of those links as down (`decideRange`).
The usual rules then choose a spare that reaches the voter, and remove the dead one. With the spare as a source, they replace the impaired voter too.

**Rejected on paper.** Preferring the last voter in `findImpairedNodes` would demote every neighbor that it is cut off from, in all ranges.

**Cost.** If only its own rack reaches the voter, that rack has both votes during the second copy.

**Tests.** `TestImpairedLastVoterGetsSpare`, `TestTwoImpairedVotersThatReachEachOtherGetNoSpare`, `TestLastVoterWithStalledDiskIsNoCopySource`.
