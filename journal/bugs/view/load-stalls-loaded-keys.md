# A large load raised the lag of loaded keys

**Found by** the views' tester, a model.

**How it showed.** During a `WatchPrefix` of 450 MB, other keys had a lag of 3.7 s in a healthy cluster.

**Cause.** The load raised its source's delay, so the view moved. The new stream queued the listing ahead of the reconcile, and each value that the listing lacked held the watermark.
A failover, or an own write under the prefix, did the same.

**Fix.** No optional move is made during a listing. First loads follow a new stream's reconcile. A verification holds the watermark only if its key may be readable. The lag in that run is now 60 ms.

**Cost.** A watch that is incomplete at a failover waits for the reconcile.

**Test.** `TestFirstLoadDoesNotHoldBackLoadedKeys`.
