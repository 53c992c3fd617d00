# No history of values recognizes a repeated save

**Found by** three testers of the agent, all models, each in the [previous](repeated-save-undoes-transaction.md) [fix](repetition-depends-on-closes.md).

**How it showed.** A `SET` that a client repeated undid the saved trade behind it: after an acquisition, with another TTL, after a late commit, or after an eviction. And a pool that restored an earlier value got `NOTOWNER` with no fault.

**Cause.** A repetition and a new write have the same bytes. The agent saved the transaction while the earlier write could still be repeated, and then had to guess.

**Fix.** The transaction proves that no earlier write can be repeated. `RKV.BARRIER` returns a position, and `RKV.AFTER` presents it. The agent refuses the transaction if its connection has sent a write of its keys that the barrier does not cover.
A client repeats in order, so every attempt that has the write before the transaction is refused, and an attempt without it means that the client has read its reply. That needs no state across connections or restarts.
Package `history`, the markers of transactions and the overwrites of a commit's mail are deleted.

**Designs that failed on paper.**

| design | hole |
|---|---|
| A barrier of any connection covers the writes that were answered before it | ioredis sends `SET` on one connection, takes the barrier on a second, and trades on the first. A pool that has read the reply sends the same bytes. So a barrier covers only its own connection, and a pool must keep that for the transaction |
| A key's version as the proof | `SET` returns none, a version from another connection proves no read, and a refused write changes no version although its repetition may succeed |
| A barrier only where the connection has written the keys | A program would work until its pool or its load changed |
| Refuse every barrier of another connection | No repeated transaction would complete, or get `EXISTS` |
| Count only writes | Trade 1 fails, trade 2 builds on it, and the program acquires the key. The repetition of trade 2 is then saved. So a barrier must follow the acquisitions of all connections, and belong to the present writer, which has the blocks |

**Cost.** Programs change: one round trip to the agent for each transaction with mail, or for each batch of them, and a pool must keep its connection. go-redis then repeats no such transaction by itself.
A save between the barrier and the transaction costs a refusal and a reload. A transaction that is repeated after a restart gets `UNKNOWN`, and no longer `EXISTS`.
A write of a tagged key costs a hash of the key and a map entry, where it cost a hash of the value too. No commit saves a marker, and a restart blocks no key of a saved transaction.

**What stays.** A write whose reply the program has not awaited on another connection is a [limit](../../decisions/limits.md). A plain write that holds the effect of a failed transaction is open: see below.

**The markers of deliveries** lack the hole of the late commit, by the code. One is confirmed as saved before its delivery, so every later listing finds it. A late save marks an address without a delivery.
A late delete names a version, which the next save replaces.

**Tests.** `TestRandomResetsAndRepetitionsConserveGold` and `TestTransactionBehindAnyUnprovenWriteIsRefused` fail without the check of the keys. `TestTableAgreesWithAnUnboundedLog` compares the bounded table with a complete log.
`TestTransactionWithoutAValidBarrierBlocksItsKeys` and `TestBarrierServesPipelinedTransactionsBesideOtherCommands` cover the other forms. The tests of the history and of its markers are deleted with them.
`testClosedConnectionEndsNoSubscription` now expects `CONFLICT` for the closed connection's transaction, which an acquisition has overtaken.

**Scripts.** The testers' scripts ran as copies with barriers. Those with a save and a trade in one pipeline keep it, follow the manual after the refusal, and must end with exactly one trade.
A second mode reads the save's reply first, and loses that of the transaction.

## Three more ways, found by the barrier's tester, a model

**A dropped transaction.** Default ioredis fails a transaction whose reply to `MULTI` it has read, and repeats the later ones on its next connection. The second trade held both payments, and only its own message was sent. That also happened if the agent had read the first trade in full, and blocked its keys a moment too late.
So the rejected design above was right: only the barrier's connection may present it. A repeated transaction gets `UNKNOWN`, and the program acquires its keys and sends it again, as after any error. `TestRepeatedTransactionSavesNoEffectOfADroppedOne` fails without that, and so does the random test, which now drops transactions.

**An acquisition that overtakes.** The check preceded the transaction's waits, so an `RKV.ACQUIRE` in one of them ended a failed trade's block unnoticed. The check is now repeated, under a lock that covers the submissions of both: `TestAcquisitionThatOvertakesAWaitingTransactionRefusesIt`.

**The errors' advice** omitted `RKV.SUBSCRIBE`, so a program that followed it got no more messages.

**A definite error for a saved trade,** found by a later tester, a model. ioredis repeats a transaction before the `RKV.OPEN` of its new connection, and got `ERR`, which means that nothing was written.
The check of the writer preceded that of the barrier's connection. It now follows it, at no cost: `TestRepeatedTransactionIsUnknownOnAConnectionWithoutAWriter`.

**A late original** remains. Under packet loss, the `SET` of a connection that go-redis has closed can arrive after its repetition and a later trade. That is the [limit of writes over TCP](../../decisions/limits.md#clients), which the history of values had narrowed: 4 of 7 runs lost gold, against none of 6.

## Left open: a repeated `SET` after the acquisition that ends a block

A reviewer, a model, rejected this as a limit, since the proof argued cost. A client reads the error of a transaction with `RKV.ACK`, and loses the replies to the `SET` behind it and to its `RKV.ACQUIRE`.
The first `SET` got `NOTOWNER`. Its repetition follows the acquisition, and saves the gift, which is then delivered again. The manual forbids that `SET` before `EXEC` has succeeded.

These rules were tried on paper, and none was built. Each applies only to an acquisition whose connection has had a write of the key refused during the block.

| rule | verdict |
|---|---|
| Refuse it once, or until an `RKV.BARRIER` has come between | Not exact. The client can lose that reply too, and repeats the same bytes |
| Refuse it if it arrived before the refusal was sent | Not exact. A later arrival proves no read |
| End the block only for its connection | Not exact. A pool's next `SET` uses another, and gets `NOTOWNER` with no fault |
| Require a barrier of its connection, from after that write, as an argument | Exact for a client that repeats in order, but not small. `NOTOWNER` and then `RKV.ACQUIRE` is the documented remedy since 0.5, so every program's error path would fail until it is changed, and a pool would have to keep a connection for it |

None helps where a restart ends the block of a failed `RKV.SEND`. That needs a marker, which cannot be saved in the outage that fails the transaction.
So it is a known issue, with `TestRepeatedWriteSavesNoEffectOfAFailedTransaction` for the acquisition. The last rule is the one to build.

**Later.** [Another rule](copies-of-a-write.md) fixed this under `--writer`. Two attempts at the late original failed.

**Two tests were too weak,** by the same review. `TestConcurrentRepetitionsUndoNoTransaction` passed if every trade was refused, and now ends with exactly one for each player.
`testClosedConnectionEndsNoSubscription` reaches a superseded commit again, beside the outdated barrier.

**Another name's acquisitions invalidated a barrier,** as a reviewer, a model, found: with `--max-bytes 64MiB`, 17,000 of them got an idle zone's trade `CONFLICT`. The table compared each barrier with the dropped acquisitions of all writers.
It now also keeps each writer's last acquisition, in a third bounded map. `TestAcquisitionsOfAnotherWriterInvalidateNoBarrier` covers that.
