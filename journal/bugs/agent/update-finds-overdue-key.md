# Updates found a key after its deadline

**Found by** a review of the code's assumptions, a model, in a comparison with Valkey.

**How it showed.** 30 ms after the deadline, `INCR` and `SET KEEPTTL` succeeded and were then deleted, `PERSIST` and `EXPIRE` revived the key, `SET NX` failed, and `GETDEL` returned the value.

**Cause.** A key exists until the nodes have saved its delete, and no command looked at the remaining TTL.

**Options.** Treating the key as absent without a write would let a replica with a later deadline show it again. Waiting for the nodes' delete would stall a rate limiter at each window.

**Fix.** An update that finds no time remaining deletes the key itself, and then runs. A put with `IfAbsent` that such a value refuses, in any client, retries until the nodes have deleted it, since another name may own it.

**Cost.** An update of an owned key with a TTL takes one more read. `SET NX` of an overdue owned key waits for its delete, up to 2 s.

**`SET XX`.** The tester of the agent's fixes, a model, found that it revived an overdue owned key, since it was a put. A read of the deadline before it fixed that, and ended its pipelining.

**`DEL`, and the other forms of `XX`,** still found an overdue owned key, since phase 1 returns the whole TTL and a cached generation skips it.
`PrepareReply.IsOverdue` now says that the deadline has passed at the origin, and a delete or `IfExists` runs phase 1 if its key may have expired. That replaces the read of `SET XX`.
A delete then reports no value, and its tombstone makes that true. `IfExists` waits for the nodes' delete as `IfAbsent` does: after an immediate refusal, a read or a replica with a later deadline could show the value again.

That costs those calls one more round trip in the last 1/32 of a TTL, or if the writer has only acquired a key with a TTL. `IfExists` of an overdue key waits for up to 2 s. A node or relay of 0.5 passes no flag.

**Tests.** `TestUpdatesFindNoOverdueValue`, and `TestDeletesAndUpdatesFindNoOverdueValue`, which fails without the flag.
