# Wide reads took the agent past `--max-bytes`

**Found by** the guards' tester, a model.

**How it showed.** 24 `MGET`s of 100,000 absent keys took an agent of 64 MiB to 254 MiB.

**Cause.** Once a command was parsed, its keys, items and watch were in no pool.

**Fix.** A read that must load some of over 4,096 keys reserves 400 bytes for each, and runs by itself. The same run peaks at 127 MiB, and some of its reads get `OVERLOADED`.

**Cost.** Such a read does not overlap the other commands of its connection.

**Test.** `TestWideReadReservesMemoryWhileItLoads`.

**Second find,** by the tester of the agent's fixes, a model. Reads inside `MULTI` reserved nothing, and took an agent of 128 MiB to 432 MiB. Plain ones reached 259 MiB, since a key that is loaded needs about twice the estimate.
A transaction that reads over 4,096 keys now reserves 600 bytes for each, before it takes a lock. Any wide read adds 400 for each key that it loads, and evicts first. The same runs peak at 158 to 176 MiB and 183 to 206 MiB, where narrow reads reach 188 MiB.
More of them get `OVERLOADED`: up to 11 of 36. The test is `TestWideTransactionReservesMemoryWhileItLoads`.

**Third fix.** Those peaks were above the 170 MiB that the manual allows, and one `EXISTS` of 150,000 keys took an agent of 16 MiB to 74 MiB, for an allowed 47.
A wide read now loads 4,096 keys at a time, reserves 280 bytes beyond each key, and is refused if that exceeds a reply's share, half of the limit.

Loading in parts alone peaked at 238 MiB. A heap profile showed the rest: an argument took about twice its charge, a connection kept the keys of its last command, and the view's table
took up to 320 bytes for each key and never shrank. A wide read of watched keys reserved nothing. With those fixed, 12 connections take an agent of 128 MiB to between 153 and 163 MiB, with narrow, wide, watched or `MULTI` reads.

**Its cost.** A read has at most about 1,700 short keys for each MiB of `--max-bytes`, and one in `MULTI` 700. The default allows the 262,144 arguments of a command. The cache holds 30% fewer keys with tiny values.
A read of over 4,096 watched keys also runs by itself, and may wait for memory.

**Tests.** `TestWideReadStaysWithinTheAgentsMemoryLimit` and `TestTableShrinksAfterRemovals`.
