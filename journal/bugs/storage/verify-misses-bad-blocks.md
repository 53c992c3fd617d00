# `verify` said `identical` although a bad block kept the node from starting

**Found by** the operator tester, a model, on real processes with a disk that returns `EIO` for one sector until it is written.

**How it showed.** The sector was the root of a retained log segment or of either checkpoint. After `verify` had said `identical`, the node's next start failed.

**Cause.** The scrub read only the newest checkpoint and the log up to its last commit. A start also reads the other checkpoint's root, the retained log, and the segment that is prepared after the active one.
The repair of a checkpoint wrote only the other file.

**Fix.** The scrub reads all of those. Checkpoints are written until one has overwritten an unreadable root. A start truncates the retained log at an unreadable segment, as it does at a corrupt one,
since the checkpoint has the effect of its entries. A segment file whose read has failed is deleted instead of reused, where its bad block would fail a start again.

The new test also found that one bad block failed intact values that shared a read with it. They are now read singly after an error.

**Cost.** A scrub also reads the retained footers and one more segment. A neighbor whose cursor precedes an unreadable segment resyncs.

**Tests.** `TestStartAcceptsBadBlockAfterScrubFindsNothing` (200 of 600 seeds failed), `TestOneScrubRepairsUnreadableRootOfEitherCheckpoint`, `TestSegmentWithBadBlockIsReportedOnceAndNotReused`,
`TestSegmentWithUnreadableValueIsNotReused`, `TestUnreadableRetainedSegmentOnlyShortensTheRetainedLog`, `TestUnreadableRetainedSegmentWithoutEntriesEndsRetention`.

Bad blocks in spare files and superseded values have [their own entry](reused-file-has-bad-block.md).
