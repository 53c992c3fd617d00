# A wide read of cached keys evicted them

**Found by** the agent's tester, a model. It was a regression of `e8011f8`.

**How it showed.** In an outage, one `MGET` of the 70,000 keys in an agent of 64 MiB evicted about 19,000 of them, and answered `UNAVAILABLE`.

**Cause.** Every read of over 4,096 keys reserved the memory of a load, and evicted to make room for it.

**Fix.** A read whose keys are all cached reserves only its items and values, as a reply. The limit on its width is unchanged.

**Still open.** A read in `MULTI` reserves 680 bytes for each key of its snapshot, and evicts if that does not fit. No fix was tried: it needs a smaller snapshot.

**Tests.** `TestCachedWideReadEvictsNoKey` and `TestCachedWideReadIsTracked`. `TestCachedWideTransactionEvictsNoKey` is expected to fail.
