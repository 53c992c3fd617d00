# A wide read of cached keys evicted them

**Found by** the agent's tester, a model. It was a regression of `e8011f8`.

**How it showed.** In an outage, one `MGET` of the 70,000 keys in an agent of 64 MiB evicted about 19,000 of them, and answered `UNAVAILABLE`.

**Cause.** Every read of over 4,096 keys reserved the memory of a load, and evicted to make room for it.

**Fix.** A read whose keys are all cached reserves only its items and values, as a reply. It takes the items before it reserves the values, so that eviction cannot fail it.

**Failed attempt.** The first fix left out `MULTI`, which reserved 680 bytes a key and evicted about 24,000 of those keys. A snapshot now points into its items and its commands, and counts 256 bytes a key unless the transaction writes or loads.
The periodic eviction then still removed 10,204 keys when it ran during such a read. It now leaves out that reservation, which has fitted in the free memory.
Twelve concurrent reads of most of a full cache still evict, and running them one at a time did not help.

**Cost.** A reply that exceeds the free memory still evicts, as does a wide read that loads a key. The limit on the width of a transaction stays: without it, a full agent of 128 MiB reached 195 MiB.

**Tests.** `TestCachedWideReadEvictsNoKey`, `TestCachedWideTransactionEvictsNoKey`, `TestWideTransactionReservesALoadUnlessItOnlyReadsCachedKeys` and `TestCachedWideReadIsTracked`.

**Open.** The free memory that admits such a read leaves out the cache's entries. Twelve clients that read most of a full agent of 128 MiB took it to between 156 and 183 MiB, against 162 in one run before. Counting the entries would evict the keys of the read.
`TestCachedWideReadOfAFullCacheStaysWithinTheLimit` is expected to fail.
