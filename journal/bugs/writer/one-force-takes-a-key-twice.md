# One forced acquisition took a key twice

**Found by** the writer tester, a model, on real processes behind a proxy that lost one reply. The journal of 0.5 had predicted it.

**How it showed.** The call took the key, the owner took it back, and the call's repetition took it again and succeeded.

**Cause.** An unanswered `Force` was repeated while the owner and the lineage were as before. After A, B, A they are, if B was already the latest former owner.

**Fix.** Each forced acquisition skips 10,000 generations. If the lineage could hide the exchange, the call is repeated only while the owner's record is less than two such gaps above the last one that the call has seen.
A counter of owner changes would be exact, but needs a new field on the wire and on disk.

**Cost.** A former owner's unanswered `Force` ends as unknown if two of its own promises pass unseen while the owner keeps writing. That was [fixed later](force-mistakes-its-promises-for-a-take-back.md).

**Not covered.** If the key expires between the two, and its earlier owner creates it again without force, the record shows nothing. The call then took that new value, which was [fixed later](force-takes-a-key-twice-after-its-expiry.md).

**Test.** `TestUnansweredForceIsNotRepeatedAfterTheOwnerHasTakenTheKeysBack`.
