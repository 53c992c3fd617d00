# Concurrent watches under a loaded prefix took quadratic time

**Found by** the tester of views, a model, on real processes. It was a regression of `548924e`, and was never released.

**How it showed.** 20,000 goroutines each watched one key under a loaded prefix, with no fault. 13,187 failed, and the client stalled for 26 s. 10,000 let a lease of 3 s lapse.

**Cause.** Such a key is readable, so its watch waits only for the subscription. It set no `blocker`, and each new watch polled all earlier ones.

**Fix.** The watch blocks on its key, and joins its partition's heap of awaited request IDs. `sendRequests` tests only the oldest, with the condition and at the moments that
polling used, so no change of stream needs a rule of its own. A replaced partition unblocks all of its watches. A watch that ends leaves the heap.

**Result.** None of 20,000 fails, and they take 0.64 s on a loaded machine.

**Cost.** 24 bytes in each waiter, and 8 in the heap.

**Elsewhere.** The waiters of `refreshKey` are still polled. No stall was measured for them.

**Tests.** `TestNewWatchDoesNotPollThoseThatAwaitSubscriptions`, which counted 59,240 polls for 400 watches and allows 1,200, and `TestEndedWatchesLeaveTheSubscriptionQueue`.
