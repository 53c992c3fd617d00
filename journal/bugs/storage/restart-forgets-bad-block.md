# A restart forgot a bad block

**Found by** the tester of disks, a model, on real processes.

**How it showed.** A start skipped a retained segment with a bad block. The log later reused that file, and the next start failed.

**Cause.** The mark that keeps a file from reuse is only in memory, and the start did not set it.

**Fix.** The start marks each retained segment that it cannot read.

**Test.** `TestUnreadableRetainedSegmentOnlyShortensTheRetainedLog`.
