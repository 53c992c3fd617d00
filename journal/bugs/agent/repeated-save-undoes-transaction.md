# A repeated save undid a saved transaction (open)

**Found by** the tester of the agent's fixes, a model.

**How it showed.** After a reset, default ioredis repeated `SET player 100` and the saved transaction behind it, which sets 90 and sends 10. The `SET` succeeded and the transaction got `EXISTS`, so gold was created. With `RKV.ACK` a gift was lost.

**Cause.** The agent refused a repeated transaction whole, but applied the older write that came with it.

**Options.** Refusing the `SET` needs to know which replies the client has read, also after a crash. Writing the keys of every repeated transaction again would let a late repetition replace the state of later trades.
A repair after `EXISTS` comes too late, since the failed commit blocks the rest of the repeated commands.

**A failed attempt,** a33b22da. If a connection had written a key of a transaction whose guards and receipts were saved, the transaction wrote its keys again without its mail, and answered `OK`. That passed the tester's scripts.

The next tester, a model, lost gold with it and no fault. A pool's connection that had once written the key took a retry with other values for such a repetition, so a player paid twice for one message. Two receivers both applied one gift.
A connection that had written 16,384 keys took every duplicate for one, and a late duplicate replaced a newer trade. The old bug needs a reset, so the attempt was removed.

**Not tried.** A digest of the writes in the guard and the receipt would exclude other values, but not a late duplicate, and a message from an outbox leaves no receipt.
Blocking the keys of recent commits with mail after a close would refuse the `SET` instead.

**Tests.** `TestRepeatedSaveWithoutItsTransactionUndoesNothing` is expected to fail. `TestMessagesSurviveLostAndRepeatedCommands/duplicate` fails with the attempt.
