# The agent dropped `RKV.SETASYNC` writes while every reply was `OK`

**Found by** the connectors' tester and the tester of known issues, both models.

**How it showed.** Queued writes were lost at `QUIT` and a new `RKV.OPEN` of the name, at a close during a partition, and in a crash. The next `RKV.FLUSH` answered `OK` each time.

**Cause.** `QUIT` replied before the flush, `Writer.Close` gave up after its timeout, and a new writer knew nothing of its predecessor.

**Fix.**
- `QUIT` flushes and reports. A closed connection keeps its writer, and its slot, until the writes are complete, or its lease would have lapsed.
- `RKV.OPEN` waits for the name's previous writer in this agent, and the new writer inherits any failure as `UNKNOWN`. That failure is no longer the reply to the open, where `FENCED` was taken for a successor.
- The epoch file marks a running agent. A start that finds the mark adds a failure to the log. No connection owns it, so every new one gets it until 10 minutes after its first report.
- A read waits for the connection's own incomplete `RKV.SETASYNC` of its keys. It had returned the old value.

**Limit.** Without `--writer` the agent has no state on disk. Its client must send `RKV.OPEN` again, and so learns of the reconnection.

**Cost.** After a crash, a client that uses a new connection for each flush sees `UNKNOWN` for 10 minutes. The agent cannot tell it from a pool that has reconnected. `RKV.OPEN` can wait for `--write-timeout`.

**Tests.** `TestAsyncWrites`, `TestAsyncWritesOutliveTheirConnection`.
