# A repeated save undid a saved transaction (partly open)

**Found by** the tester of the agent's fixes, a model.

**How it showed.** After a reset, default ioredis repeated `SET player 100` and the saved transaction behind it, which sets 90 and sends 10. The `SET` succeeded and the transaction got `EXISTS`, so gold was created. With `RKV.ACK` a gift was lost.

**Cause.** The agent refused a repeated transaction whole, but applied the older write that came with it.

**Options.** Refusing the `SET` needs to know which replies the client has read, also after a crash. Writing the keys of every repeated transaction again would let a late repetition replace the state of later trades.
A repair after `EXISTS` comes too late, since the failed commit blocks the rest of the repeated commands.

**Fix.** A client repeats its commands in order, at the start of a connection. So if a connection has written a key of a transaction, and has neither acquired that key nor sent new mail with it, the agent waits for those writes and reads the guards and receipts.
If the mail is saved, the transaction writes its keys again without it, and answers `OK`, as Valkey would. The later repeated commands then run too. Any other repetition is refused as before.

**Cost.** One read, with no pipelining, before a connection's first such transaction of a key. Past 16,384 tagged keys on a connection, each transaction of another key takes that read. The history takes up to about 300 KB a connection, outside `--max-bytes`.
A program that repeats a transaction by hand, behind a newer plain write of its key, now gets the order that it has sent.

**Open.** The `SET` stays if the transaction is never repeated, or if its repetition fails.

**Tests.** `TestMessagesSurviveLostAndRepeatedCommands/repeated-saves`, and `TestRepeatedSaveWithoutItsTransactionUndoesNothing` for the open part.
