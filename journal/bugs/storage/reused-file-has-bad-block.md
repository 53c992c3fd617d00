# A bad block that `verify` had not read failed a later start

**Found by** the developer of [an earlier fix](verify-misses-bad-blocks.md) on a simulated disk, and by the disk tester on real processes. Both are models.

**How it showed.** A spare file or a superseded value had an unreadable block, and `verify` said `identical`. The log reused the file, and the next start failed with `EIO`.

**Cause.** A start reads all of a segment that has no footer, also past the end of the log. No scrub reads spare files or superseded values.

**Fix.** The log takes a file only if it was allocated, or read in full, since the last start and the beginning of the last scrub. Any part whose read fails is first overwritten with zeros.
A scrub waits for an assignment in progress, and reads the files that the log already has. So a block that was bad at a scrub is found before a start can need it, also if the node restarts in between.

**Rejected on paper.** A start that skips unreadable blocks: the block after the last readable commit may hold a confirmed write. A scrub of every byte: it reads up to twice as much, and a restart forgets what it found.

**Cost.** After a start or a scrub, each file that the log reuses is read once, in the background, while the log fills the segment before it.

**Tests.** `TestStartAcceptsReusedFileThatAScrubCalledIntact` now recognizes the reused file by its ID, since the bad block is gone by then. Also `TestStartAcceptsSpareFileThatCloseGaveToTheLog`,
`TestExpiryOfReadChecksWaitsForTheAssignmentInProgress` and `TestLogReadsEachReusedFileOnceAfterAScrub`.
