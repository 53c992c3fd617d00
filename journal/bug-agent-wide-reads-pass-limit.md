# Wide reads took the agent past `--max-bytes`

**Found by** the guards' tester, a model.

**How it showed.** 24 `MGET`s of 100,000 absent keys took an agent of 64 MiB to 254 MiB.

**Cause.** Once a command was parsed, its keys, items and watch were in no pool.

**Fix.** A read that must load some of over 4,096 keys reserves 400 bytes for each, and runs by itself. The same run peaks at 127 MiB, and some of its reads get `OVERLOADED`.

**Cost.** Such a read does not overlap the other commands of its connection.

**Test.** `TestWideReadReservesMemoryWhileItLoads`.
