# An impaired last voter gets no spare (partly open)

**Found by** the racks tester, a model, on real processes. `544aa63` has it too.

**How it shows.** A range has two voters. One is cut off from two neighbors, and the other dies at the same time. After 30 s, 43 of 200 puts still failed. Without the cut links, none failed after 3 s.

**Cause.** An impaired node counts as down, so `hasCopySource` finds no source, although some nodes reach it.

**Fix.** If a range cannot be copied without one voter that has cut links, that range alone is decided with the other ends of those links as down (`decideRange`).
The usual rules then choose a spare that reaches the voter, and remove the dead one. With the spare as a source, they replace the impaired voter too.

**Rejected on paper.** Preferring the last voter in `findImpairedNodes` would demote every neighbor that it is cut off from, in all ranges.

**Cost.** If only its own rack reaches the voter, that rack has both votes during the second copy.

**Tests.** `TestImpairedLastVoterGetsSpare`, `TestTwoImpairedVotersThatReachEachOtherGetNoSpare`, `TestLastVoterWithStalledDiskIsNoCopySource`.

**Open.** The placement tester, a model, cut the last voter's link to the controller leader, while a rack was down. On real processes the range saved no write for the 25 to 30 s observed; in one run a spare joined.
By reading, that voter is silent and not impaired, so `findRequiredCutVoter` and `hasCopySource` ignore it. No fix was tried.
`TestLastVoterCutOffFromTheLeaderGetsSpare` is expected to fail: no spare votes within a simulated minute, whereas one does without the cut.
