# A repeated save still undid a transaction

**Found by** the agent's second tester, a model.

**How it showed.** The payer kept 100 and the payee got 10, with default clients. go-redis retried after a pause of the agent, or on a pooled connection before the agent saw the close. ioredis repeated a save, a trade and an `RKV.ACQUIRE`.

**Cause.** The [first rule](repeated-save-undoes-transaction.md) was checked before the write's waits, so the original's transaction could come between the check and the submission. It trusted an older connection while the original's looked open.
And any acquisition ended it, also one whose reply was lost with the others.

**Fix.** A value that a commit with mail has superseded is refused, unless one connection has sent the value, the commit and this write. Closes and ages no longer count.
The check and the submission hold the write order's lock for reading, and a commit enters the history with that lock held for writing.
An acquisition ends the protection only if a refusal lies between the key's last commit and it. A repeated pipeline never has that order for its next save, since its trade follows the refusal.

**Attempts.** To exempt the acquiring connection fails for a pipeline that starts with the acquisition. To forget all writes at the acquisition failed the new test for save, acquisition, trade, so a refused write stays known.
An existing test then showed that the remedy for a failed transaction was refused: an acquisition, and a save of the value that it returned. That value is now exempt.

**Cost.** A pool that returns a key to an earlier value gets `NOTOWNER` once, with no fault, and must acquire the key. Such a write differs from a repetition only in its time, and clients retry for as long as they are told to. The changelog has the upgrade step.
An acquisition before a clean stop no longer spares a key its block after the restart.

**Open.** The history does not outlast the agent, so a repeated pipeline that starts with an acquisition ends the marker's block. A marker could hold the digests.
And the superseded writes of other connections can evict one from the history.

**Tests.** Those of package `history`, `TestConcurrentRepetitionsUndoNoTransaction`, and `TestPoolRestoresAnEarlierValueOnlyAfterARefusalAndAnAcquisition`, which replaces a test that required two of the bugs.
`TestMessagesSurviveLostAndRepeatedCommands/restart` required that an acquisition ends the protection. It now shows the end of the delivery's block with another key of the tag.

**Later.** [Barriers](repetition-needs-a-proof.md) replaced this rule and its tests.
