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

## It then exceeded the limit

**How it showed.** Twelve clients that read most of a full agent of 128 MiB took it to between 156 and 183 MiB.

**Cause.** The free memory that admitted such a read left out the cache's entries, and eviction left out the read. A transaction did not count the list of its keys.

**Fix.** A read that does not fit beside the entries waits for the other such reads, and eviction counts it. In an outage, eviction leaves out up to 1/8 of the limit for such reads.
A transaction reserves 26 bytes more for each argument of a read. Without that last change, the waiting transactions took the agent to 176 MiB.

| 160,000 cached keys, real processes, one run each | peak MiB before | after |
|---|---|---|
| 12 clients, `MGET` of 150,000 keys | 159 | 157 |
| The same in an outage | 176 | 153 |
| 12 clients, `MULTI` of 90,000 keys | 171 | 154 |
| The same in an outage | 169, and 4 of 23 succeed | 160, and all 27 succeed |

The limit and its allowances come to 170 MiB. The twelve `MGET` commands themselves exceed the pool for commands, and evict keys or get `OVERLOADED`, before and after.

**Cost.** Until the agent has noticed an outage, which takes up to 2 s, a read of nearly all of a full cache can evict the least used keys. A client that does not read such a reply delays each other one by up to 4 s.

**Tests.** `TestCachedWideReadOfAFullCacheStaysWithinTheLimit`, `TestOversizedCachedReadsRunOneAtATime` and `TestTransactionReservesTheListOfItsReadKeys`.

## That fix evicted the keys again, and is partly undone

**Found by** the views' tester, a model, on real processes. Both were regressions of `e51ea8c3`.

**How it showed.** One client that repeated an `MGET` of 160,000 cached keys lost 52,083 of them while one range was down, and evicted them in a healthy cluster too.
A client that did not read its reply delayed every other wide read by 2.1 s.

**Cause.** Eviction left out the read only once a probe had failed, and a probe tests one range. Each read repeated the whole wait for the stalled one.

**Fix.** Eviction always leaves out the items of cached reads. Those that do not fit still run one at a time, but each holds the lock for at most 2 s.
The same `MGET` now evicts no key in either case, and the reads beside a stalled one take about 0.15 s.

**Cost.** A read that arrives in the first 2 s of a stalled one waits for the rest of them.

**Open.** The items of such a read come on top of a full cache, so `TestCachedWideReadOfAFullCacheStaysWithinTheLimit` is expected to fail again. No rule gives both: the memory can only come from the keys.
Twelve clients took an agent of 128 MiB to between 151 and 167 MiB, and their commands still evict keys.

**Tests.** `TestCachedReadDoesNotLowerTheEvictionTarget` and `TestStalledCachedReadDelaysOthersOnceAndEvictsNoKey`.

**Since fixed** by [the new core](../../decisions/agent-core.md), which replaced the mechanisms and some of the tests above.
