# A burst of asynchronous writes stalled its client

**Found by** the tester of the core, a model.

**How it showed.** One loop called `PutAsync` for 900,000 keys. The client's views lagged by 1.8 to 3.6 s, and an idle writer with a lease of 2 s was fenced in 4 of 6 runs.

**Cause.** One callback took every submitted write. The caller submits faster than that, so each batch was longer than the last, and the loop read no socket and ran no timer meanwhile.

**Options.** Making the caller wait would bound the queue, but asynchronous calls never block. Steps on a timer of the writer would let a flush, a cancellation or a close overtake writes.

**Fix.** A writer posts one callback for each 32 writes, and a batch runs at most 256 posted callbacks. The poller's events overtake the rest, while `Loop.Call` still follows all earlier ones, over several batches. The same burst gave a lag of 0.5 s and no fence, in one run.

**Cost.** A call that needs the loop, such as `Flush` or `Poll`, still waits for the writes before it: 2.4 s in that run.

**Test.** `TestTimersRunWhileTheLoopTakesABurstOfWrites` fails without the fix.
