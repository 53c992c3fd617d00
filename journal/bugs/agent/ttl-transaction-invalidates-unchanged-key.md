# A transaction with `PTTL` invalidated an unchanged key

**Found by** the tester of clients and connectors, a model, on real processes. It was a regression of `48b144d`.

**How it showed.** rueidis sends `MULTI`, `PTTL`, `GET` and `EXEC` for a cached read. It had no cache hit in 100 reads.

**Cause.** A key with a TTL read comes from the cluster, and the agent invalidated every key that it fetched.

**Fix.** It invalidates such a key only if the view lacks it or has another version, as for a `TTL` outside a transaction.

**Tests.** `TestTransactionWithTTLInvalidatesOnlyAChangedKey` and `TestFetchedItemIsInvalidatedUnlessTheViewHasItsVersion`.
