# Small incomplete writes took five times the memory that they were charged

**Found by** the agent's developer, a model.

**How it showed.** In an outage, 249,000 `RKV.SETASYNC` commands with values of one byte took an agent with `--max-bytes` of 256 MiB to 383 MiB.

**Cause.** Each write counted 256 bytes beyond its key and value. A heap profile showed about 700 for the write, and 750 for the queue and state of its key.

**Fix.** The agent counts 768 bytes for each write, and 768 for each key that has any. The same run peaks at 102 MiB.

**Cost.** It holds fewer small writes before it answers `OVERLOADED`: in that run 43,000 of distinct keys, or 87,000 of one.

**The same mistake in `WithMaxPendingBytes`.** 64,000 writes took 74 MiB under a limit of 16 MiB. The writer now keeps one count for the agent and for that limit, which also
covers the second copy of a key and the rounding of a value's buffer. That limit admits 13,000 such writes, which take 15 MiB. A scan narrows its window to fit a small limit.

**The default.** With the true cost under the default 256 MiB, a healthy cluster saved only 221,000 of 500,000 small `PutAsync` calls before one `Flush`, and the others got `ErrOverloaded`.
The released manual promises room for a million, and `PutAsync` cannot wait, so that was worse than the bug and was undone. Without the option, a write then counted 256 bytes, and 900,000 took 1.3 GiB.

The default now counts the true bytes too, and is 1.25 GiB. One such limit would let large values take five times their former memory in an outage, so operations with their keys and buffers may take 320 MiB of it:
the former 256 MiB plus the rounding of buffers. This makes the stated limit true, and saves no memory. A key's queue alone has 624 bytes, its state 104 and an operation 160, so a million writes cannot fit in 256 MiB.

**Tests.** `TestSmallQueuedWritesStayWithinTheAgentsMemoryLimit`, `TestSmallWritesStayWithinMaxPendingBytes`, `TestOtherWritesStayWithinMaxPendingBytes` and `TestDefaultLimitCoversAllMemoryOfSmallWrites`.
