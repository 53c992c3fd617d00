# One watch freezes a slow view of large tags (open)

**Found by** the tester of views, a model, on real processes.

**How it showed.** A view of 4 tags of 2.5 MB, at 40 Mbit/s for each connection, has a steady lag of 4 s. After a `Watch` of another key, lag reaches 24 s, and the `Watch` and the
client's own `Commit` time out. No node fails. The `Commit` times out at `544aa63` too.

**Cause,** from a trace of that run:

1. A tag is one message, which takes 0.5 s to arrive. `checkHeartbeat` takes that for silence. The range moved 65 times in 40 s.
2. That is usually harmless: the outgoing stream stays open, and `returnToSource` resumes it about 0.45 s later.
3. `queueWatch` closes the outgoing stream, so the view must finish the reconcile at the new source. That is the slow reload of [large tags](bug-oversized-tag-freezes-view.md).
4. The watch was sent behind 24 requests of that reload, which took up to 3.6 s each. Two further timeouts of the source restarted the reload.

**Fix.** None was tried. Counting the bytes of an incomplete message as a heartbeat would remove most moves of step 1, but not those of `checkBarrier`, or the slow reload.

**Test.** `TestWatchDuringAFalseAlarmDoesNotFreezeALargeTag` is expected to fail.
