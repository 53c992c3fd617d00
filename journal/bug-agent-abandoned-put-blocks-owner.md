# A former owner's abandoned writes stalled the owner's connection

**Found by** the tester of the agent's write order, a model.

**How it showed.** In an outage, a former owner sent `RKV.SETASYNC` for 4 keys and closed. Each of the owner's 4 `RKV.SETASYNC` commands then blocked for 5 s and got `UNAVAILABLE`. A cached `GET` behind them took 20 s.

**Cause.** Every write [waited for another name's abandoned writes](bug-agent-pending-write-of-another-name.md), with a new timeout for each command.

**Fix.** A put without options does not wait for an abandoned put without options. Once either is saved its name owns the key, so the cluster refuses the other. Any write that can end that ownership still waits.
After one such wait has timed out, the connection's blocked writes fail at once, until the write that it waited for ends. The same run takes under 1 ms, and saves all 4 writes.

**Cost.** Either of two such puts may create an absent key, where the earlier one always did. The other gets `NOTOWNER`.

**Tests.** `TestAbandonedWritesOfAFormerOwnerDoNotStallTheOwner` and `TestWriteWaitsForAnAbandonedOneUnlessBothArePlainPuts`.
