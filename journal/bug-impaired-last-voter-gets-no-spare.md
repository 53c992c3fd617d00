# An impaired last voter gets no spare (open)

**Found by** the racks tester, a model, on real processes. `544aa63` has it too.

**How it shows.** A range has two voters. One is cut off from two neighbors, and the other dies at the same time. After 30 s, 43 of 200 puts still failed. Without the cut links, none failed after 3 s.

**Cause.** An impaired node counts as down, so `hasCopySource` finds no source, although some nodes reach it.

**Considered, and not tried.** Preferring the last voter in `findImpairedNodes` would demote every neighbor that it is cut off from, however many.
Accepting it as a source needs the choice of spares and the rack rules to know which links are cut.

**Test.** `TestImpairedLastVoterGetsSpare`, expected to fail.
