# One verify repaired only 4,096 values

**Found by** the storage tester, a model.

**How it showed.** With 29,000 corrupt values, each `verify` announced a repair and mended 4,096.

**Cause.** The queue of repairs dropped the keys past its limit.

**Fix.** After an overflow, and once the queue is half empty, the store reads the segments with a failed read again, until the queue is full or they end.
Pausing the scrub instead would let values that nobody can repair hold it, and `verify`, forever. One fetch now carries up to 1,024 keys, where 64 fetches carried one each.
Repairs also wait while a full disk has no headroom, which they could use up.

**Cost.** Intact values of a damaged segment are read several times.

**Test.** `TestOneScrubRepairsMoreValuesThanTheQueueHolds`.
