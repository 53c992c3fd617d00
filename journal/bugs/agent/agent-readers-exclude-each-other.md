# Transactions that read one key excluded each other

**Found by** the tester of the agent's fixes, a model.

**How it showed.** 40 connections each read one price and wrote their own player. They ran 250 transactions a second, against 2,266 with separate prices. With some ranges unavailable, the transactions of the other players failed too.

**Cause.** The [isolation of transactions](agent-transaction-isolation.md) locked every key exclusively, until the commit had ended.

**Fix.** A key that is only read has a shared lock. A reader follows the last exclusive lock, and a writer follows that and every reader after it, so neither starves. The same run has 2,699 a second, and no error for an available player.

**Limit.** A write of the price still waits for a stalled transaction that has read it, and later readers wait for that write.

**Tests.** `TestStalledTransactionDoesNotBlockAnotherReader`, `TestReadersShareALock`.
