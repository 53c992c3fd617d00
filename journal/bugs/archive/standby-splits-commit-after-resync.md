# A standby showed a part of a commit after a resync in steps

**Found by** the tester of the archive's fixes, a model. No release had it.

**How it showed.** No step changed over 150 keys of a tag, and an `MGET` on the standby gave 1268 and 0 for two keys that every commit wrote together.

**Cause.** The reader gave all steps of a resync as one batch, and the follower can only merge batches, not divide them.

**Fix.** A step brings each slot that it changes to the state of its cut, so it has whole commits. Once the resync is complete, the follower gets each step as a batch, and merges them like any cuts.
Their pages carry the number of the complete cut and no end cursor, so the standby counts as within that cut, and is not promoted before its end. The cursor names the step that was started, from which a successor continues, so no key goes back.
The check for a recovery uses the complete cut, so a follower starts no resync that it could not finish.

**A wrong guess.** The tester's script still failed after the fix. It estimated the keys of a stored cut from the times of the cuts, but its tag lay in a slot that was copied late, and that one step stored 886 of its keys, which S3 excludes.
An adapted script measures the stored bytes, and uses a tag that the first step copies. It showed 1,548 partial replies without the fix, and none with it, in one run each.

**Cost.** A key that changes in many steps may be written once for each. The step that copies a slot still has all its changes since the last complete cut, as a resync of 0.5 has.

**Tests.** `TestResyncInStepsKeepsEachTagWithinOneCommit`, `TestStandbyStartsNoResyncThatARecoveryInterrupts`.
The same tester found that `TestStreamStartsAtTheCutThatAPredecessorHasStarted` would pass with a start cursor that skips cuts. It now requires cut 2 as the first batch.
