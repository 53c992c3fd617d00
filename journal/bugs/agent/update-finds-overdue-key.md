# Updates found a key after its deadline

**Found by** a review of the code's assumptions, a model, in a comparison with Valkey.

**How it showed.** 30 ms after the deadline, `INCR` and `SET KEEPTTL` succeeded and were then deleted, `PERSIST` and `EXPIRE` revived the key, `SET NX` failed, and `GETDEL` returned the value.

**Cause.** A key exists until the nodes have saved its delete, and no command looked at the remaining TTL.

**Options.** Treating the key as absent without a write would let a replica with a later deadline show it again. Waiting for the nodes' delete would stall a rate limiter at each window.

**Fix.** An update that finds no time remaining deletes the key itself, and then runs. A put with `IfAbsent` that such a value refuses, in any client, retries until the nodes have deleted it, since another name may own it.

**Cost.** An update of an owned key with a TTL takes one more read. `SET NX` of an overdue owned key waits for its delete, up to 2 s.

**`SET XX`.** The tester of the agent's fixes, a model, found that it revived an overdue owned key, since it was a put. It now reads the deadline first, and runs as an update if that has passed.
That costs each `SET XX` of an owned key one read, which is not pipelined.

**Open.** `DEL` counts an overdue owned key, and `RKV.SET`, `RKV.SETASYNC` and `RKV.DEL` with `XX` find it. A read before each would end their pipelining, and `RKV.SETASYNC` would wait in an outage. The writer's cached deadline misses a key that it has not cached, since phase 1 returns the whole TTL and not what remains.
Not yet tried: a flag in `PrepareReply` for an overdue value, and a phase 1 before each delete or `IfExists` of a key that `mayHaveExpired`.

**Tests.** `TestUpdatesFindNoOverdueValue`, and `TestDeleteCountsNoOverdueKey` for the open part.
