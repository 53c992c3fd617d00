# A sold key was created again after a failed open

**Found by** the tester of claims and deletes, a model, in the [fix for reopened writers](reopened-writer-forgets-claims.md).

**How it showed.** `OpenWriter` or `RKV.OPEN` timed out, or an agent's start with `--take-over` was interrupted. The retry succeeded, and created a key that a buyer had taken and deleted.

**Cause.** Claims passed only to the directly following epoch, and the failed open had used that one.

**Fix.** A client tracks the consecutive epochs of a name that were issued to it, also to failed and concurrent opens, and claims pass within that run.
An agent's epoch file shows an interrupted start, after which the claims of its last writer hold at any epoch.

**Cost.** An open without a reply may have got an epoch, so the next unknown epoch counts as the client's. If another process had it instead, and deleted a key that was released or whose slot had a sale, that key needs `Acquire`.

**Tests.** `TestClaimsOutlastFailedOpens` and `TestTakeOverKeepsTheClaimsAfterAnInterruptedStart`.
