# A burst of asynchronous writes stalls its client (open)

**Found by** the core tester, a model.

**How it showed.** One loop made 900,000 `PutAsync` calls of 1 byte. A view of the same client lagged by 1.8 to 3.6 s in all 6 runs, and an idle writer with a lease of 2 s was fenced in 4. A `Flush` after each 10,000 calls avoided both.

**Cause.** `Writer.takeSubmitted` handles all submitted futures in one callback, during which the loop runs no timer and reads no socket. The caller is faster, so each batch exceeds the last. A fence of a writer with as many pending puts stalled the loop too.

**Not fixed.** A step must take a bounded number of futures, and `Flush` and `Cancel` must keep their order behind them.

**Test.** `TestTimersRunWhileTheLoopTakesABurstOfWrites` is expected to fail.
