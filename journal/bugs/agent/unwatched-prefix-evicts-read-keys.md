# An unwatched prefix evicted read keys, or stayed subscribed

**Found by** the testers of views and of the agent, both models, on real processes. These were regressions of `445e235`.

| how it showed | cause | fix |
|---|---|---|
| A switch of prefixes evicted 1,134 other keys | The old prefix stayed until the next probe | A watch that lacks memory first expires the unwatched prefixes |
| A full cache lost its most used keys | The prefix was the first entry to be evicted | It is the last |
| The entries for 120,000 read keys evicted others | Their memory had no limit | Only those that fit are added, or 1/32 of `--max-bytes` in a full cache |
| 400,000 read keys took 57 s of CPU | The prefix was listed for each 4,096 keys | It is listed once: 2.4 s |
| The prefix stayed subscribed after 1,100 absent reads | A prefix with unrecorded keys never expired | After `RKV.UNWATCH` it does |

**Cost.** In the last case the absent keys leave the cache, as in `544aa63`, which is a known issue. The next probe waits for a whole batch.

**Tests.** `TestNewPrefixReplacesAnUnwatchedOneWithoutEviction`, `TestUnwatchedPrefixIsNotEvictedBeforeAnUnusedKey`, `TestExpiryAddsOnlyTheEntriesThatFit`, `TestExpiredPrefixKeepsTheKeysThatWereRead` and `TestUnwatchedPrefixKeepsManyAbsentKeys`.

**Later.** A prefix now goes on recording absent keys past 1,024, so it keeps them after `RKV.UNWATCH`. Once all prefixes have 1/32 of `--max-bytes`, the one with the most loses its record.
That case stays open, since the record needs a bound: `TestUnwatchedPrefixKeepsAbsentKeysPastTheirShareOfMemory` is expected to fail. Neither case was staged on real processes again.

**Since fixed** by [the new core](../../decisions/agent-core.md), which replaced the mechanisms and some of the tests above.
