# A wide read with one uncached key evicted much of the cache

**Found by** the views' tester, a model, on real processes. It was a regression since `544aa63`.

**How it showed.** In an outage, a `MULTI` of 90,000 keys, of which one was not cached, failed and evicted 69,253 keys.

**Cause.** The read evicted for the memory of loading all its keys before it had loaded any.

**Fix.** If that reservation could evict, the read first loads up to 4,096 of its uncached keys. It then fails, continues as a cached read, or reserves as before. The same `MULTI` now evicts no key.

**Open.** A `MULTI` that writes still reserves first, since its commit may have to run whatever its reads return. So does the rest of a read whose first part has succeeded.

**Tests.** `TestFailingWideReadEvictsNoKey` and `TestWideReadOfOneUncachedKeyEvictsNoKey`. `TestWideTransactionThatWritesEvictsNoKeyInAnOutage` is expected to fail.

**Since fixed** by [the new core](../../decisions/agent-core.md), which replaced the mechanisms and some of the tests above.
