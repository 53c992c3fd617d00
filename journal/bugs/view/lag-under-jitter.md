# Lag passes 1 s under jitter or with slow flushes (open)

**Found by** the review of tests, a model, in the simulator. All figures here are simulated.

**How it shows.** With up to 60 ms of jitter on every link, watched large values and new watches, 20 of 150 seeds had a lag of 1.0 to 2.3 s. In one of them that was before any node was impaired.
With flushes of 800 ms on every disk, lag reaches 1.6 s. With 400 ms it stays under 1 s.

**Cause.** A barrier waits for a pull, and for the records that are pending then. Each of those waits for the running flush and for its own.
A view that leaves a late source needs 400 ms to notice, one barrier to probe the next voter, and another for its new stream.

**One cause is fixed.** A false alarm raised a range's timeout only if the old stream was still open. After a move that could not overlap, the old source stayed marked as failed, so the next
false alarm sent the range to the third voter, even a stale one. An update on the closed stream now counts too (`TestFalseAlarmCountsAlthoughAWatchHasEndedTheOldStream`).
That left 15 of those 150 seeds, with up to 1.5 s, and 14 with up to 1.8 s at a later commit. The change in the count is within chance.

Most of the rest are two moves in sequence, each of which restarts the reconcile, or a lossy link. An old stream that stays usable through large values and new watches might end them, and was not built.
[A saturating load](../replication/saturated-pulls-never-catch-up.md) had a cause of its own. The lag of 3.8 s that promisecheck once saw after a stalled connection was not tried again.

**Tests.** `TestLagStaysUnderOneSecondWhenMovesCannotOverlap` and `TestLagStaysUnderOneSecondWithSlowFlushes`, expected to fail. The first runs seeds until one fails, since any change of the code changes what a seed does.
