# The query for an expiry skipped voters that were reconnecting

**Found by** the writer tester, a model, on real processes. `544aa63` has it too.

**How it showed.** A client was cut off for 32 s. Its key expired and was purged, and another key of the slot was taken by force and deleted.
Of 40 queued puts and commits, 15 to 19 failed with `ErrNotOwner` or `ErrOutcomeUnknown`. A put 4 s later succeeded.

**Cause.** Only the expiring voter remembers an expiry. The first voter to reconnect answered phase 1, and the query then skipped the others. Only a plain write that had been sent repeated it.

**Fix.** The query waits for a suspected voter until 5.5 s after any voter of the range last answered after a silence. That is the longest that a failing dial and its backoff take.
The query of an unconfirmed commit of releases and deletes, which ended after 2 s, now lasts as long.
The evidence that ends a claim is unchanged, so the wait can revive no key.

**Rejected on paper.** A fixed wait in every query: beside a dead voter it would delay each such refusal.

**Cost.** If a voter stays absent, the refusal of an absent key can take up to 5.5 s longer, and only directly after a reconnection. So can the `ErrOutcomeUnknown` of such a commit, also with all voters.

**Tests.** `TestQueuedWriteOfAnExpiredKeyWaitsForAReconnectingVoter`, `TestLostCommitWaitsForAReconnectingVoter` and `TestOnlyRefusalsAfterAReconnectionWaitForAnAbsentVoter`.
