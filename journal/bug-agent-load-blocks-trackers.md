# A large load blocked the reads of tracking connections

**Found by** the clients' tester, a model.

**How it showed.** During the `RKV.WATCH` of a large prefix, every `GET` of a connection with `CLIENT TRACKING` waited.

**Cause.** Each loaded key was looked up in each tracker, under the mutex that those reads take.

**Fix.** For each tracker the agent iterates over the smaller of the two sets.

**Cost.** None.

**Test.** `TestLargeLoadDoesNotBlockManyTrackers`.
