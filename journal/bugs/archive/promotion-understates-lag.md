# A promotion understated the lag

**Found by** the tester of relays, a model.

**How it showed.** A view was cut off while a standby that was 20 s behind was promoted. It then showed a value that had been replaced 23 s before, with a lag of 3.6 s.

**Cause.** The client dropped the standby's history with the new ring, which arrives before the records. The simulator checked no lag after the promotion.

**Fix.** The promotion is the last point of the history. A watermark after it counts from the cluster, and an earlier one from the primary.
A client that connects later can still read from a relay or replica that is behind, so it asks a node when that saw the promotion. Until it has an answer it takes the time of its first ring.

**Cost.** `Connect` to a promoted cluster takes one more round trip. A node does not store the time. So a client that asks one which has just restarted reports an unknown lag for a watermark from before that start.
A client that connects while some node still runs 0.5 does not ask.

**Tests.** `TestPromotionUnderstatesNoLagOfAReaderThatIsBehind`. With the extended check, 1 of 300 seeds of `-standby` failed before the fix, and none of 1,221 after it.
