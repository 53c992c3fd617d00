# The only writer's release of an expired key was dropped

This describes releases up to 0.4. [Former owners](../../decisions/former-owners.md) replaced the mechanism, its remaining cases and their tests.

**Found by** the clients' tester, a model, from a lead of the tester of histories.

**How it showed.** `ReleaseAsync` was called in a partition of 32 s, in which the previous value expired and was purged. It ended with `ErrOutcomeUnknown`, blamed another owner, and was never saved.

**Cause.** The purge raises the slot's floor just as a next owner's delete does. The voters' memory of expiries tells the two apart, but the writer did not ask for it, nor use it for a release.

**Fix.** A write of unknown outcome over a value with a TTL asks the voters before it fails, which also decides a delete. A release is repeated if it was sent in one generation only,
that generation has ended with an expiry, and the release's own TTL cannot have passed. An expiry deletes only the newest record of a quorum, so the release was not saved, and nobody can have acquired it.

**Failed attempt.** One query left 6 to 8 of 10 releases unsaved on real processes: it ran when only one voter had reconnected. It is now repeated after the last phase 1, about 2 s later.

**Cost.** Up to two more queries before an unknown outcome, of at most 1 s each.

**What stays.** These end with `ErrOutcomeUnknown`, since a repetition could create a sold key again, or apply a write twice:

- A release, if the expiring voter has forgotten the expiry or is unreachable, or if the release had a generation of its own, as after an eviction or a repetition.
- A write whose own TTL passes before its reply. "Saved, expired and purged" and "never saved" leave the same records, and a voter's lack of an entry proves nothing.
  An entry could turn the first into a success. That was not tried: it saves no data, and after `recover` the entry could be another writer's.
  The [key floor](unsaved-create-is-refused.md) now proves the second, unless a voter has lost it, and the write is then repeated.

**Tests.** `TestReleaseIsRepeatedAfterThePrecedingValueExpiredAndWasPurged`, `TestLostWriteIsRepeatedAfterThePrecedingValueExpired` and `TestExpiryQueryReachesAVoterThatReconnectsLate`.
The known issue has `TestLostReleaseIsSavedAfterTheExpiringVoterRestarted` and `TestLostPutIsSavedAfterItsTTLHasPassed`.
