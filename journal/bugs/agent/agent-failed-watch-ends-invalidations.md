# A key that left the agent's view was invalidated late, or never

**Found by** two testers of the clients, both models.

**How it showed.** One connection's `MGET` or `RKV.WATCH` failed after some of its keys had loaded. Another connection had read one of them with `CLIENT TRACKING`, and kept that value for good.
During an `RKV.UNWATCH` of 200,000 keys, or an eviction, about 350 replies showed a commit beside a cached value from before it.

**Cause.** The cache told the trackers after an eviction had returned, and not at all after a failed watch.

**Failed attempt.** The first fix added that call to the paths that fail. It was as late as the eviction's, which the second tester showed.

**Fix.** The view reports each key as it removes it, on its loop. The feed takes those reports before every reply.

**Wrong guess.** The first test stopped two of four nodes. A view loads from one replica, so that watch succeeded.

**Cost.** Two copies of each evicted key, while a connection tracks or blocks.

**Tests.** `TestFailedWatchInvalidatesItsKeys`, `TestKeyIsInvalidatedAsItLeavesTheView`.
