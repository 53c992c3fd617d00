# A small node's copy of long keys makes no progress

**Found by** the tester of the maintenance queue, a model, on real processes. Both earlier releases have it.

**How it showed.** Three nodes with `--memory-bytes 256MiB` held 36,000 keys of 1,024 bytes. One returned empty, and had no key after 60 s. Its sources logged "send queue full".

**Cause.** The size limit of a transfer's chunk counted only values. Eight chunks of 4,096 such keys exceeded the source's limit for all send queues, so it closed the connection, and the transfer repeated.

**Fix.** The source counts keys and owner names too, also when it omits the values. The format is unchanged. A source of an earlier release still has the bug.

**The same mistake elsewhere.** Fetches, snapshot pages and reads count key bytes. Pulls, comparisons and lists of timers or owned keys carry no values, and are limited by their number of keys.

**Cost.** Chunks of long keys are more and smaller.

**Test.** `TestFileScanCountsKeysTowardTheSizeOfAChunk`. On real processes, the copy now ends within 3 s.
