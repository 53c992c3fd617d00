# Three copies of a write that no barrier excluded

**Found by** the barriers' tester and their reviewer, both models. The [barriers' entry](repetition-needs-a-proof.md) has the steps.

**How it showed.** Under packet loss, the original of a `SET` that go-redis had repeated arrived after a confirmed trade, and undid it in 4 of 7 runs.
And a `SET` with the effect of a failed transaction was saved, if the client repeated it after an `RKV.ACQUIRE` or a restart had ended the block.

**Cause.** A barrier is a proof in the transaction. These writes come after it, and have no field for one.

**Fix.** A copy has the arguments of its original, so package `duplicate` keeps a digest of each recent write of a tagged key. Unlike the deleted history, it guards only two narrow windows, and each ends with a proof.

| copy | not applied while | proof that ends it |
|---|---|---|
| A late original | A transaction with mail has followed the same write of another connection | The client's kernel has acknowledged a byte that the agent wrote after that write. A closed socket answers with a reset, and a client closes before it repeats. Without other output, the agent sends the first byte of the write's reply, and waits |
| A repetition after an acquisition | The acquisition has ended a block, behind an unsaved write of its connection | Any other write of the key, or one on that connection. The program has built it from the acquisition's reply, which follows the refusal |

For a restart, the keys of a transaction with `RKV.SEND` are appended to a file in the state directory before it is submitted. ioredis drops a pending transaction when the agent stops, so an append at the failure would be too late.
The keys of the second window are appended too. Once a second, the agent removes those that refuse no write.

**Rejected on paper.**

| design | reason |
|---|---|
| Refuse each write of a traded key from an older connection | Every pool gets errors with no fault |
| Probe with urgent data | A second urgent byte can put the first into the stream |
| Refuse transactions with mail over TCP under `--writer` | `RKV.OPEN` excludes pools, and a Unix socket is exact only under Linux |
| A barrier in each acquisition that ends a block | It changes every program's remedy for `NOTOWNER` |
| Block every tagged key after a restart | Programs without messages would have to acquire their keys |

**Cost.** A hash of the value and a few map entries for each write of a tagged key under `--writer`: 12% more CPU of the agent for pipelined `SET`s of 200 bytes (2 to 18% in four pairs of runs), with no visible change of throughput. And up to 3% of `--max-bytes`. One unflushed append for a transaction with `RKV.SEND`, at most once a second for a key.
A new write that equals a possible copy counts as one. So a connection of a pool that restores a value from before a trade waits for a delayed acknowledgement, and is closed if that write fails. After a crash, the keys of the last second's transactions need `RKV.ACQUIRE`.

**What stays.** A late write that was never repeated, or whose repetition the table has dropped, is the [limit of writes over TCP](../../decisions/limits.md#clients). A proxy acknowledges for its client, so a late original behind one is applied. So is one whose reply has no fixed first byte, unless an earlier reply is the probe.
A writer of `RKV.OPEN`, or one without the file, lacks its predecessor's blocks. That is a known issue and no limit: an agent could hand them to the name's next `RKV.OPEN`, and flush each append.

**Attempts.** A late original first got `TRYAGAIN`, with that error as the probe. A tester, a model, found that go-redis then repeats a whole pipeline: with no fault, an `INCR` behind the write ran twice in 99 of 100 rounds.
A busy pool also used up its retries. An error that no client retries would reach programs with no fault, so the write now waits.
The second window first ended in the callback of a saved write, which can follow its reply, so the next write was refused under load. It now ends at the submission.
The failed transaction's own writes first counted too, so a pool could not save the acquired value after `EXISTS`.
A release without a value first counted as a write, which `TestAcquiredAddressIsReleasedDespiteADelivery` caught.

**Tests.** `TestLateOriginalUndoesNoTransaction`, `TestRepeatedWriteSavesNoEffectOfAFailedTransaction` and `TestRestartSavesNoEffectOfAFailedTransaction` fail without the fix.
`TestOldConnectionsOfAPoolWriteAfterATransaction` and `TestAcquisitionAllowsEveryWriteThatIsNoRepetition` cover the writes that must pass, and `TestFailureAfterAProbeEndsTheConnectionBeforeItsNextCommand` the close.
`TestRandomResetsAndRepetitionsConserveGold` required one confirmed trade in 50 rounds. The new refusals changed its draws, and one seed went from 3 to none, while 8 seeds together went from 85 to 83. It now runs until it has 5.
