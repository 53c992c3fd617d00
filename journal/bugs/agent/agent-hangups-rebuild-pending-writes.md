# Closing connections slow the agent's writes in an outage

**Found by** the tester of the agent's incomplete writes, a model, on real processes.

**How it shows.** With 150,000 writes queued under `RKV.OPEN`, 100 writing connections close. 100 unrelated `RKV.SETASYNC` commands take 2.3 to 2.6 s, against 0.28 s without the closes and 0.02 s at `544aa63`.

**Cause.** After each such hang-up, the next write calls `settleWrites`, which rebuilds the map of all incomplete writes under the agent's mutex. Maintenance also does so every second.

**Fix.** Each active connection has the set of its writes' targets, and its hang-up settles only those. On real processes the slowest 100 commands took 0.35 s, against 2.3 s before.

**Cost.** One set entry for each key with an incomplete write under `RKV.OPEN`. Maintenance still reads every incomplete write once a second, so one command in each second of such an outage waits for about 0.3 s.

**Tests.** `TestHangupReadsNoWriteOfAnotherConnection`, `TestWriteIsAbandonedByAHangupAfterMaintenance`.
