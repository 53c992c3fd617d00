# A former owner's abandoned writes stalled the owner's connection

**Found by** the tester of the agent's write order, a model.

**How it showed.** In an outage, a former owner sent `RKV.SETASYNC` for 4 keys and closed. Each of the owner's 4 `RKV.SETASYNC` commands then blocked for 5 s and got `UNAVAILABLE`. A cached `GET` behind them took 20 s.

**Cause.** Every write [waited for another name's abandoned writes](agent-pending-write-of-another-name.md), with a new timeout for each command.

**Fix.** After one such wait has timed out, the connection's blocked writes fail at once, until the write that it waited for ends.

**Failed attempt.** A put without options did not wait for an abandoned put without options. That let the older put [create a deleted key again](agent-abandoned-put-recreates-key.md).

**Cost.** The connection still stalls for one `--write-timeout`, and the owner's writes of those keys get `UNAVAILABLE` until the abandoned ones end.

**Test.** `TestAbandonedWritesOfAFormerOwnerStallTheOwnerOnlyOnce`.
