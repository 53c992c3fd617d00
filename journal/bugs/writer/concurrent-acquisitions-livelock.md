# Concurrent acquisitions preempted each other without end

**Found by** the history tester, a model, on real processes with a 40 ms round trip. `544aa63` has it too.

**How it showed.** 8 writers called `AcquireGroup` on the same 10 released keys, and no call had returned after 20 s.
The simulator also shows it for one key, for forced acquisitions, and with slow disks in place of slow links.

**Cause.** The backoff ended at 200 ms, about the time of one acquisition. So some writer always started phase 1 before another had finished.

**Fix.** A preempted batch or commit also waits for a random time. Its limit doubles, up to 32 times the duration of the preempted requests or 8 s. The members of a commit share one deadline.
A preemption counts only if the key's promise has risen by more than the writer's own requests explain, for which a preempted `PrepareReply` now reports the promise. Only timing changes.

| attempt | outcome |
|---|---|
| Limit the delay by the time since the first preemption | Dropped on paper: one outage would add up to 8 s after its end. The shorter of two successive requests counts instead |
| Count every preemption | A sole writer's hedges preempt it too. Its failover took 2.7 s at the 90th percentile, in place of 2.1 s, and `TestRecoveriesOfALargeValueAndItsWriterDoNotPreemptEachOther` failed |
| **Count only those with a foreign promise** | Chosen. That failover has its earlier times, in 200 seeds |
| Also lengthen the wait before a commit's restart | No gain |

**Result.** On real processes all 8 calls return within 2.9 s, in 15 rounds. In 100 simulator seeds they take at most 5.2 s, and 16 writers with a 100 ms round trip at most 17 s.

**Cost.** A loser learns of its refusal only after its delay. With requests under 6 ms the limit stays below the earlier backoff.
The backoff gives progress but no bound, so with many rivals on a slow network a synchronous call can still time out. The fix needs the new client and the new origin.

**Tests.** `TestOneOfManyConcurrentAcquisitionsPrevails`, `TestContentionDelayFollowsTheDurationOfPreemptedRequests` and `TestEachForeignPromiseExplainsOnePreemption`.
