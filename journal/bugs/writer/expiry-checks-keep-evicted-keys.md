# A writer kept every key with a TTL

This describes releases up to 0.4. [Former owners](../../decisions/former-owners.md) replaced the mechanism, its remaining cases and their tests.

**Found by** the clients tester, a model.

**How it showed.** An agent with `--max-bytes` of 64 MiB, and so an allowance of 95, took 193 MiB after `SET ... EX` of 600,000 keys of 72 bytes. It took 200 MiB without TTLs if ten names wrote the keys.

**Cause.** A writer reads each key after its deadline, to [end its claim](sold-key-returns.md). That check kept the key, and about 100 bytes more, after the key's eviction.
And each name of an agent could cache as many keys as the limit allows for all.

**Fix.** Beyond 1,024 checks, that of an evicted key keeps only the hash, the slot and the due time: 16 bytes in a sorted array. A node's index uses the same hash, so `ReadHashedKeys` returns the
header, and the voter's memory of the expiry, without the key. Both kinds of check make the same decision, in `evaluateCheck`. A check gets its key back when the key returns to the cache.
It keeps the key after a delete of unknown outcome, and unless [all connected voters](hashed-checks-lose-their-voter.md) have format version 4.

The writers of an agent share one limit of cached keys. Those with more than an equal share evict.

| not built | reason |
|---|---|
| Drop checks beyond a limit | The claims of expired keys would count as lost, and displace those of sold keys, which `Put` would then create again |
| Count checks, and refuse writes at the limit | An agent could then hold only as many keys with a TTL as fit its own memory |
| List the keys again before their deadlines | Keys with one deadline would all be needed at once |

**What remains.** A claim for each key that the name owns, which [no design avoids](sold-key-returns.md#what-stays-open) without an owner's history at the nodes. The two runs now take 106 to 108 MiB, and 86 to 87. `TestClaimsDoNotGrowWithOwnedKeys` is expected to fail.

**Cost.** Messages 22 and 23 are new in wire format 4. A check by hash runs up to 0.5 s later. An agent with several busy names runs phase 1 more often.

**Tests.** `TestChecksOfEvictedKeysKeepTheirKeysOnlyForOlderVoters`, `TestWritersShareOneLimitOfCachedKeys`, and the others in both files named `evicted_checks_test.go`.
On real processes, 100,000 keys expired beside 100 sold ones. After a restart of all nodes, `SET` refused exactly the sold keys.
