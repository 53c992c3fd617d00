# A failed watch left a client's cache without invalidations

**Found by** the clients' tester, a model.

**How it showed.** One connection's `MGET` or `RKV.WATCH` failed after some of its keys had loaded. Another connection had read one of them with `CLIENT TRACKING`, and kept that value for good.

**Cause.** The keys left the view with the failed watch. Only an eviction told the trackers of that.

**Fix.** Every path by which the cache gives up a reference invalidates its keys. A failed `WatchPrefix` returns once its keys have left the view, so that no read can follow the invalidation.

**Wrong guess.** The first test stopped two of four nodes. A view loads from one replica, so that watch succeeded.

**Cost.** None.

**Test.** `TestFailedWatchInvalidatesItsKeys`.
