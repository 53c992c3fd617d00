# A failing load dropped keys that other clients had read (partly open)

**Found by** the views' tester, a model, on real processes. `544aa63` has it too.

**How it showed.** One client's `MGET` waited for an unavailable range, and another client read its other keys meanwhile. In a later outage all 48 of them failed, with no eviction.

**Cause.** A read adds no entry for a key that the view has. Only the pending watch held these keys, and it released them at its timeout.

**Fix.** A cancelled watch offers each loaded key to the cache, which takes over the reference if the key was read. None of the tester's keys fails now.

**Open.** The same happens under an `RKV.WATCH` that fails. Those keys have no subscription of their own to take over, and no fix was built. This was seen in a test, and not staged on real processes.

**Tests.** `TestKeyThatIsReadDuringAFailingLoadStaysCached`. `TestKeyThatIsReadDuringAFailingPrefixWatchStaysCached` is expected to fail.
