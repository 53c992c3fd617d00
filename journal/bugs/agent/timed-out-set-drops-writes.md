# A SET that timed out dropped earlier asynchronous writes

Found by the clients tester, a model, in [the fix for cancelled puts](../writer/cancelled-put-stays-queued.md). No release had it.

**How it showed.** In an outage of 8 s, an agent queued 30 MB of `RKV.SETASYNC`, and then a `SET` of each key timed out. Every key ended 25 writes short of its last one.

**Cause.** The agent's `SET` is an asynchronous put that it cancels at its timeout. It freed the value before it once the budget for replaced values was full, and that budget kept the oldest values.

**Fix.** In the agent only `RKV.SETASYNC`, which is never cancelled, frees an earlier value. In every client a full budget frees a key's older values to keep its newest.

**Cost.** The values before a `SET` or `DEL` count as pending until they are sent, as those before a blocking `Put` do.

**What stays.** `Future.Cancel` in Go fails earlier puts of its key if their values did not fit, and says so. Keeping all of them would take unbounded memory, and sending the cancelled value was the earlier bug.

**Tests.** `TestTimedOutWritesLeaveAnEarlierAsyncWrite` and `TestCancelledPutLeavesTheNewestValueOfAFullQueue`.
