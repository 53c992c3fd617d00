# Small incomplete writes took five times the memory that they were charged

**Found by** the agent's developer, a model.

**How it showed.** In an outage, 249,000 `RKV.SETASYNC` commands with values of one byte took an agent with `--max-bytes` of 256 MiB to 383 MiB.

**Cause.** Each write counted 256 bytes beyond its key and value. A heap profile showed about 700 for the write, and 750 for the queue and state of its key.

**Fix.** The agent counts 768 bytes for each write, and 768 for each key that has any. The same run peaks at 102 MiB.

**Cost.** It holds fewer small writes before it answers `OVERLOADED`: in that run 43,000 of distinct keys, or 87,000 of one.

**Open.** `WithMaxPendingBytes` has the same mistake: 64,000 writes take 74 MiB under a limit of 16 MiB. Its 256 bytes are documented in the released version, and `PutAsync` cannot wait.
With the true cost, a program that queues 500,000 small writes under the default limit and then flushes could get `ErrOverloaded`. Making a write and its key's queue fit in 256 bytes was not tried.

**Tests.** `TestSmallQueuedWritesStayWithinTheAgentsMemoryLimit`. `TestSmallWritesStayWithinMaxPendingBytes` is expected to fail.
