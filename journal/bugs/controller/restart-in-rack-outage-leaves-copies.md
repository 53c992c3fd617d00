# With a rack down, a short restart left copies that filled indexes

**Found by** the racks tester, a model, on real processes. It was a regression of [another fix](dead-rack-starts-grace.md), whose grace period had hidden short restarts.

**How it showed.** Six nodes in three racks at 44%, with one rack down. After a restart of 1 s, the node's neighbor in its rack stayed at 88%. After some growth, half of all creates failed.
With nine nodes, four restarts left no room for the spare that a crash needed.

**Cause.** A spare starts to copy as soon as one of two voters is suspected. The controller kept every live learner until the range had three voters, even one that its rack bars from voting.
A node also kept a copy without a role until then.

**Fix.** The controller removes such a learner once both voters have reported for as long as a node may be silent (`isSurplusLearner`).
A node deletes a copy without a role if two voters run, one of them in its rack (`isSurplusInRack`). Both also apply to a spare that has lost its vote.
The index releases the slots that such a deletion empties.

**Failed attempts.** The controller's rule alone passed the placement model. On real processes the index stayed at 88%.
With the node's rule too, emptied slots still took up to 11% of a small index, and one range got its spare from the wrong rack.

**Cost.** A later failure copies the range from the start, and its writes wait for that. `recover` has one copy fewer if both voters are lost. A restart still occupies the space for a few seconds.
A slot with a generation floor keeps its 160 bytes.

**Tests.** `TestRestartDuringRackOutageLeavesNoLearner`, `TestSpareThatLosesItsVoteDuringRackOutageDropsItsCopy`, `TestFormerLearnerFreesItsCopyOnlyInRackOfRunningVoter`, `TestDropSpanFreesTheIndexSpaceOfItsSlots`.
