# Wide reads took the agent past `--max-bytes` (partly open)

**Found by** the guards' tester, a model.

**How it showed.** 24 `MGET`s of 100,000 absent keys took an agent of 64 MiB to 254 MiB.

**Cause.** Once a command was parsed, its keys, items and watch were in no pool.

**Fix.** A read that must load some of over 4,096 keys reserves 400 bytes for each, and runs by itself. The same run peaks at 127 MiB, and some of its reads get `OVERLOADED`.

**Cost.** Such a read does not overlap the other commands of its connection.

**Test.** `TestWideReadReservesMemoryWhileItLoads`.

**Second find,** by the tester of the agent's fixes, a model. Reads inside `MULTI` reserved nothing, and took an agent of 128 MiB to 432 MiB. Plain ones reached 259 MiB, since a key that is loaded needs about twice the estimate.
A transaction that reads over 4,096 keys now reserves 600 bytes for each, before it takes a lock. Any wide read adds 400 for each key that it loads, and evicts first. The same runs peak at 158 to 176 MiB and 183 to 206 MiB, where narrow reads reach 188 MiB.
More of them get `OVERLOADED`: up to 11 of 36. The test is `TestWideTransactionReservesMemoryWhileItLoads`.

**What remains.** Those peaks are above the 170 MiB that the manual allows. One command may also exceed its pool, so that partial commands cannot deadlock, and a wide read uses that exception:
a single `EXISTS` of 150,000 keys takes an agent of 16 MiB to 74 MiB, for an allowed 47. The likely fix is to load a wide read in parts, which was not tried.
`TestWideReadStaysWithinTheAgentsMemoryLimit` has that case, whose peak needs no race between connections, and is expected to fail.
