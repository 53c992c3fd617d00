# A slow reader could not watch a key, and got no commit after a change of source

**Found by** the views' tester, a model.

**How it showed.** With 190 Mbit/s of changes on a link of 100, a `Watch` of 10 bytes timed out. After a failover a committed key was 35 s old.

**Causes.** There were three, and the report named the first.

1. A load ran only while under half of the credit was in flight, which changes never allowed.
2. With that fixed, watches completed, but the commit was still 35 s old. The view took its own backlog for a late source, and moved twice a second, each time before it had reconciled.
3. With that fixed, the reconcile still took over 20 s in the model. `ListChanges` named a key once for each of its changes, and the view loaded it each time.

**Fix.** Loads get half of each returned credit. A view does not leave a source for a backlog to go to a voter that has had one in the last 30 s, or since the reconcile began. `ListChanges` names a key once.
The commit is then at most 0.65 s old in the same run.

**Cost.** A client may have a quarter more in flight during a load. A second source with a slow link can be kept for 30 s.

A backlog of over 65,536 keys is [another bug](slow-view-overflows-every-reconcile.md).

**Test.** `TestLoadsShareTheCreditOfASlowView`.
