# A repeated save undid a saved transaction

**Found by** the tester of the agent's fixes, a model.

**How it showed.** After a reset, default ioredis repeated `SET player 100` and the saved transaction behind it, which sets 90 and sends 10. The `SET` succeeded and the transaction got `EXISTS`, so gold was created. With `RKV.ACK` a gift was lost.

**Cause.** The agent refused a repeated transaction whole, but applied the older write that came with it.

**Options.** Refusing the `SET` needs to know which replies the client has read, also after a crash. Writing the keys of every repeated transaction again would let a late repetition replace the state of later trades.
A repair after `EXISTS` comes too late, since the failed commit blocks the rest of the repeated commands.

**A failed attempt,** a33b22da. If a connection had written a key of a transaction whose guards and receipts were saved, the transaction wrote its keys again without its mail, and answered `OK`. That passed the tester's scripts.

The next tester, a model, lost gold with it and no fault. A pool's connection that had once written the key took a retry with other values for such a repetition, so a player paid twice for one message. Two receivers both applied one gift.
A connection that had written 16,384 keys took every duplicate for one, and a late duplicate replaced a newer trade. The old bug needs a reset, so the attempt was removed.

**Rejected.** A digest of the writes in the guard would exclude other values, but not a late duplicate. To block the keys of recent commits with mail after a close misses a reset that only the client sees.
To block them for every newer connection would refuse a save of most players whenever a pool grows.

**Fix.** A repetition has the bytes of its original, so the agent remembers a hash of the key and value of each recent plain write of a tagged key, also of a refused one. It refuses a write if the key last had that value before a commit with mail,
and the original's connection has closed or had sent it before this connection's first write. An acquisition ends that. The history does not outlast the agent, so those keys get a [marker](state-directory-hides-blocked-keys.md) before the commit, and the name's next writer blocks them.

**Cost.** A hash and a map entry for each write of a tagged key: 1.6 µs for 1,000 bytes on a loaded machine, and 8 MiB for 65,536 keys. One durable write for the first commit with mail of a key. A key that returns to an earlier value on a new connection gets `NOTOWNER` with no fault, and so do the stored keys after any restart.

**Bounds.** The original must be among the agent's last 65,536 writes of tagged keys, at the default `--max-bytes`. As many older ones stay if their own connection has been silent since. An `RKV.ACQUIRE` on another connection before the repetition ends the protection, so a program must not reload a key while it has a write of it outstanding.

**Tests.** `TestRepeatedSaveWithoutItsTransactionUndoesNothing`, `TestRepetitionOfARefusedSaveUndoesNoAcknowledgement`, `TestPoolReturnsAKeyToAnEarlierValueUntilAConnectionCloses`, and those of package `history`.
`TestMessagesSurviveLostAndRepeatedCommands/duplicate` fails with the first attempt. Its case `restart` now acquires the address before its last stop, since its refused saves could be repeated. The tester's two scripts pass unchanged.

**Later.** This rule still lost data, and was [replaced](repetition-depends-on-closes.md), with the pool's test.

## Four more triggers

**Found by** the agent's third tester, a model.

**Fixed: two restarts.** A client sent `SET item`, and a trade with `DEL item` and `RKV.SEND`. After two clean restarts of the agent, the repeated `SET` created the sold item again.
The second writer had deleted the inherited marker, since the name did not own the deleted key. A protection marker now stays while one of its keys has no owner.
The cost: such a key, also a released one, stays blocked across restarts until it is acquired or the marker expires. The test is `TestRepeatedSaveRestoresNoDeletedKeyAfterTwoRestarts`.

**Open.** Each needs a change of the rule, not of a few lines. The causes are the tester's, from the code.

| steps | cause | test |
|---|---|---|
| ioredis has `SET 99`, `RKV.ACQUIRE`, `SET 100` and a trade that sets 90 outstanding. One reset repeats all. The payer has 100, and the payee 10 | The refusal of the first `SET` lets the repeated acquisition end the protection of every write of the key. The proposed limit covers only the refused write | `TestRefusalOfOneSaveLetsNoOtherUndoATransaction` |
| ioredis sends `SET item 1 EX 3`, and a trade that pays and sets `item 1` without a TTL. One reset repeats both. The paid item expires | `history.Write.digest` omits the options, so the `SET` equals `savedDigest`. `EPHEMERAL` and a longer TTL should behave alike (not run) | `TestRepeatedSaveRestoresNoDeadlineThatATransactionRemoved` |
| A trade is pending only at a node that is cut off. The agent crashes, and the node returns just after its restart. The repeated `SET` gets `OK`, and the trade `EXISTS`. About one attempt in four doubled the gold of 16 to 81 trades | The marker is in the commit, which the node saves after `listMarkers` has read the saved keys. `isListed` does not wait for the outbox's listing, which settles such commits | none: the steps depend on timing |

**A test that failed once.** `RKV.SETASYNC` of a blocked key is refused at once, or replies `OK` and fails just after. In the second case the agent's stop returns the failure, since no flush has reported it.
`TestRepeatedSaveWithoutItsTransactionUndoesNothing` allowed only the first. It now requires `NOTOWNER` from a flush, which holds in both.

**Later.** [Barriers](repetition-needs-a-proof.md) closed the open cases, and replaced the history and its tests.
