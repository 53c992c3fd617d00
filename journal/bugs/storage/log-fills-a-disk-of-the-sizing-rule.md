# The log filled a disk of the sizing rule

**Found by** the storage tester, a model. With 156 KiB of values, three disks of 536 MiB filled together. So did disks of 711 MiB with 1.6 million values of 40 bytes, and writes waited for seconds.

**Cause.** The log keeps segments for up to twice its retention, and gave them up only once the disk was full.
And on a disk without headroom the cleaner took any segment with a sixteenth of garbage. A move logs its key twice, so for small values it used several times the space that it freed, until the next checkpoint.

**Fix.** The retained segments yield, and a checkpoint runs at full speed, as soon as the cleaner's headroom is missing.
Unless the disk is full, the cleaner leaves a segment whose moves would log more than it frees, until that has 65% of garbage.

**Cost.** After a restart, a nearly full node has fewer retained entries, so a neighbor that lags resyncs. Small values have up to 65% of garbage in place of 40%, which the rule's factor of 2 covers.

**Tests.** `TestOverwritesOfSmallValuesFitADiskOfTheSizingRule`, and `TestRetainedLogFitsInItsShareOfTheSizingRule`, which now has a disk of the rule's size: on a larger one, the log may keep more.
Two older tests relied on the waste to have a full disk. `TestDiskWithoutSpaceForLargerCheckpointsIsCleaned` now fills it before the retained log has yielded, and `TestFullDiskRefusesNewKeysAndKeepsItsReserve` fills it again before its crash.

**Partly open.** On a machine with a load average of 40 to 90, the small overwrites filled all three disks in 1 of 2 runs, and a node that returned after 25 s filled its own in 3 of 3. Both had passed on a quieter one.
That the cleaner falls behind is a guess: neither was traced. `TestOverwritesThatOutpaceTheCleanerFitADiskOfTheSizingRule` shows it for a burst, and is expected to fail.
