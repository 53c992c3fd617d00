# A recovered range stayed unwritable beside a full learner, or in a merge

**Found by** the tester of recoveries, a model, as a lead. The developer of this fix, a model, confirmed it and found the merge, both on real processes.

**How it showed.** A damaged disk had a corrupt value. After `recover`, the range refused reads and writes, and a second `recover` said "no range needs recovery".

**Cause.** A key [counted as unreadable](corrupt-value-blocks-recover.md) only at a last voter, and once every running learner had asked for it. A full learner never asks.
Two voters that merge could neither finish nor delete the key.

**Fix.** Such a voter asks its learners for the value. One that has it repairs it, and one that answers without it counts as having asked.
A merging voter lists a key once the other has asked in vain, and only while the key has not changed.

**Rejected on paper.** Ignoring a full learner: it may have the only intact value.

**Cost.** A learner answers such a `Fetch`. A full learner of an earlier release refuses it, and the range then waits as before.

**Tests.** `TestFullLearnerRepairsOrConfirmsAnUnreadableKey`, `TestMergingVoterDeletesOnlyAnUnchangedKeyThatNoNodeCanRead`.
