# A repeated transaction paid once and delivered twice

**Found by** the check of messages of 0.5 with redis-py, and by the tester of the connectors with ioredis at its defaults, both models.

**How it showed.** After 8 restarts by SIGTERM, the payees had 39 to 56 more messages than the payers had paid for.

**Cause.** `RKV.SEND address * body` had no identity, so a repetition was a new message beside the same `SET`.

**Options.** Deduplication at the receiver would let the repetition write its stale `SET` over later trades, and an ID that is reused by mistake would pay without sending.

**Fix.** The command takes an ID, and `*` is refused. The commit also creates a guard, a key without an owner in the payer's tag that must be absent. A repetition fails as a whole with `EXISTS`, on any agent and after any restart. Like any failure it blocks the keys, so the program reads its state again.

**Cost.** Programs must change. Each message leaves a key for 24 hours, or for `DEDUPLICATE`, and a transaction can send 127 in place of 255.
Repeated standard updates stay a [limit](../../decisions/limits.md).

**Tests.** `TestMessagesSurviveLostAndRepeatedCommands/repeated-trade`. The tester's two scripts ran with IDs, and must also complete their trades.
