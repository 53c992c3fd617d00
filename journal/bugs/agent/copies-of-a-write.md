# Three copies of a write that no barrier excluded

**Found by** the barriers' tester and their reviewer, both models. The [barriers' entry](repetition-needs-a-proof.md) has the steps.

**How it showed.** Under packet loss, the original of a `SET` that go-redis had repeated arrived after a confirmed trade, and undid it in 4 of 7 runs.
And a `SET` with the effect of a failed transaction was saved, if the client repeated it after an `RKV.ACQUIRE` or a restart had ended the block.

**Cause.** A barrier is a proof in the transaction. These writes come after it, and have no field for one.

**Fix,** of the second only. A repetition has the arguments of its original, so package `duplicate` keeps a digest of each recent write of a tagged key.
It refuses an equal write of another connection after an acquisition that has ended a block, behind an unsaved write of its connection.
Any other write of the key, or one on that connection, ends this window. The program has built it from the acquisition's reply, which follows the refusal.

For a restart, the keys of a transaction with `RKV.SEND` are appended to a file in the state directory before it is submitted. ioredis drops a pending transaction when the agent stops, so an append at the failure would be too late.
The keys of that window are appended too. Once a second, the agent removes those that refuse no write.

**Rejected on paper.**

| design | reason |
|---|---|
| A barrier in each acquisition that ends a block | It changes every program's remedy for `NOTOWNER` |
| Block every tagged key after a restart | Programs without messages would have to acquire their keys |

**Cost.** A hash of the value and a few map entries for each write of a tagged key under `--writer`: 12% more CPU of the agent for pipelined `SET`s of 200 bytes (2 to 18% in four pairs of runs), with no visible change of throughput. That was measured with the state of the late original, which is gone. And up to 3% of `--max-bytes`. One unflushed append for a transaction with `RKV.SEND`, at most once a second for a key.
A new write that equals a possible repetition counts as one. After a crash, the keys of the last second's transactions need `RKV.ACQUIRE`.

**What stays.** A writer of `RKV.OPEN`, or one without the file, lacks its predecessor's blocks. That is a known issue and no limit: an agent could hand them to the name's next `RKV.OPEN`, and flush each append.

**Attempts.** The window first ended in the callback of a saved write, which can follow its reply, so the next write was refused under load. It now ends at the submission.
The failed transaction's own writes first counted too, so a pool could not save the acquired value after `EXISTS`.
A release without a value first counted as a write, which `TestAcquiredAddressIsReleasedDespiteADelivery` caught.

The append first ran under the file's mutex, and a failure was only logged. A tester, a model, froze the disk, which hung every such transaction, and filled it, which lost a block even after space had returned.
Now one goroutine writes, and retries each second and at the stop. A transaction waits for it, and is refused after a failure or `--write-timeout`. That breaks no program of 0.5, whose transactions with mail need a barrier anyway.
An acquisition and a discarded transaction do not wait for their append, so that a program can still load and save its keys. A crash before that append can lose it.

**Tests.** `TestTransactionIsRefusedWhileTheStateDirectoryCannotStoreItsKeys` and the tests of `blockFile` cover the disk's faults. `TestRepeatedWriteSavesNoEffectOfAFailedTransaction` and `TestRestartSavesNoEffectOfAFailedTransaction` fail without the fix.
`TestAcquisitionAllowsEveryWriteThatIsNoRepetition` covers the writes that must pass.
`TestRandomResetsAndRepetitionsConserveGold` required one confirmed trade in 50 rounds. The new refusals changed its draws, and one seed went from 3 to none, while 8 seeds together went from 85 to 83. It now runs until it has 5.

## Open: the late original

Two fixes were built and removed. Both suspected a write that equals one of another connection from before a transaction with mail.
It was applied once the client's kernel had acknowledged a later byte, since a closed socket answers with a reset. They differed in the byte that an idle connection got.
Testers, all models, found that each broke correct programs with no fault.

| attempt | why it failed |
|---|---|
| Answer `TRYAGAIN`, and take that error as the probe | go-redis repeats a whole pipeline whose first reply is `TRYAGAIN`: an `INCR` behind the write ran twice in 99 of 100 rounds. A busy pool also used up its retries |
| Wait, with an earlier reply or the first byte of the write's own as the probe | A write that then failed had no valid reply, so the agent closed the connection, and go-redis repeated the pipeline: an `INCR` ran twice in 30 of 30 rounds. A client that reads nothing until it has sent 50 MB acknowledges no byte, so each suspected write waited 5 s and got `CONFLICT`. So did, at once, an `EXPIRE` beside trades, and a tracking connection's `DEL` of owned and unowned keys |

The second still applied an original whose repetition was refused, one behind a proxy, and one whose reply has no fixed first byte.
The common cause is that a correct pool sends the bytes of a late original, so whatever the agent does to one reaches the other. The bug needs packet loss, and a Unix socket or `RKV.OPEN` prevents it.
It is a known issue, with `TestLateOriginalUndoesNoTransaction`.

| rejected on paper | reason |
|---|---|
| Refuse each write of a traded key from an older connection | Every pool gets errors with no fault |
| Probe with urgent data | A second urgent byte can put the first into the stream |
| Refuse transactions with mail over TCP under `--writer` | `RKV.OPEN` excludes pools, and a Unix socket is exact only under Linux |
