# A repeated release overwrote the next owner's write

Found by the writer tester and the history tester, both models.

**How it showed.** The reply of a `Release` with a TTL was lost. The next owner released the same bytes without a TTL. The first client
repeated its release over that record, and the key expired.

**Cause.** A released record names no writer, so the client took any released record with equal bytes for its own.

**Fix.** A release is the last record of its generation, and phase 1 grants a generation once. So the generation identifies it. A recovery's copy of a release
now has the original generation in its counter, as that of a tombstone had. Comparing the expiry ID too was rejected: two releases without a TTL are still equal.

| repeated operation | repeated only if |
|---|---|
| Put | The newest record names this writer, or the put was provably not saved |
| Release | The newest record has one of its generations, or it was provably not saved |
| Delete | The same, or [only this delete](undecided-delete.md) can have made the key absent |
| Forced acquisition, of one key or a group | No forced acquisition followed it. Before, it took the key a second time from a later owner |
| Commit | No member has one of its versions. This was right |

**Cost.** A recovered release has a counter above 10^18. If a node of the last release recovers it, the call ends with `ErrOutcomeUnknown`.
So can the earlier of two competing forced acquisitions.

**Tests.** `TestRepeatedReleaseLeavesTheNextOwnersEqualValue` and `TestRepeatedForceLeavesALaterOwner`.
