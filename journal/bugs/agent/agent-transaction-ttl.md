# A transaction's leading `TTL` showed the state after its writes

**Found by** the connectors' tester, a model.

**How it showed.** `MULTI, GET, PTTL, DEL, EXEC` gave the value and -2.

**Cause.** A view has no deadlines, so `TTL` was not part of the snapshot, and read the cluster when its reply was written.

**Fix.** The snapshot reads a key of a `TTL` from the cluster, in one request with the other keys of its tag, and keeps the remaining time.

**Cost.** A tracking client is told to drop those keys.

**Test.** `TestReadsOfOneConnection/TTL_in_a_transaction`.

**Regression.** The clients' tester, a model, then found that without the cluster one `TTL` failed every read of its transaction, as one key that was not loaded always had.
Now only the reads that need the cluster fail, unless the transaction also writes. `TestTransactionReadsLoadedKeysWithoutTheCluster` shows it.
