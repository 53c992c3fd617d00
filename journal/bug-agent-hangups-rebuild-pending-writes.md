# Closing connections slow the agent's writes in an outage (open)

**Found by** the tester of the agent's incomplete writes, a model, on real processes.

**How it shows.** With 150,000 writes queued under `RKV.OPEN`, 100 writing connections close. 100 unrelated `RKV.SETASYNC` commands take 2.3 to 2.6 s, against 0.28 s without the closes and 0.02 s at `544aa63`.

**Cause.** After each such hang-up, the next write calls `settleWrites`, which rebuilds the map of all incomplete writes under the agent's mutex. Maintenance also does so every second.

**Not fixed.** A hang-up must mark its connection's writes as abandoned before any later write. Reading only those needs an index by connection. It was not tried.

**Test.** `TestHangupReadsNoWriteOfAnotherConnection`, expected to fail.
