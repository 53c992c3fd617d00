# Two transactions took the same item

**Found by** the connectors' tester, a model.

**How it showed.** Two connections of one `--writer` each sent `MULTI`, `GET`, `DEL`, `EXEC`, and both got the value in 200 of 200 rounds. `MULTI`, `SET`, `GET`, `EXEC` could return the other's value.

**Cause.** A transaction read, committed and read again, and nothing excluded other connections in between.

**Fix.** `keyLocks` has a FIFO queue for each locked key. A transaction that reads and writes joins the queues of all its keys in one step, waits for the incomplete writes of the keys that it reads, and unlocks before it outputs.
Any other write queues only if one of its keys is locked, and unlocks once it is submitted. A waiter that times out keeps its position, so that no successor overtakes the holder.

A transaction also committed after its leading read had failed, which deleted an item that nobody got. It now writes nothing.

**Limit.** No lock excludes an expiry, another name, or a write with an unknown outcome that takes effect late. Where a `DEL` reveals that, the leading reads are answered `UNKNOWN`.

**Rejected.** Flushing the whole writer first: one unavailable range would stop every transaction. Settling an unknown write with an acquisition: it would take a released key.

**Cost.** Such transactions run one at a time for each key, one commit's latency each. During an outage, a write of a locked key waits and can fail with `UNAVAILABLE`, also an `RKV.SETASYNC`.

**Tests.** `TestTransactionsAreIsolated`, `TestTransactionTimesOutBehindEarlierWrite`, `TestAbandonedLockKeepsItsPosition`, `TestDeleteThatContradictsItsReadIsAnError`.
