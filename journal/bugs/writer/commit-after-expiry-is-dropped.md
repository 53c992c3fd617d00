# A commit was dropped after the values that it replaced had expired

**Found by** the tester of clients, a model, as a lead. The developer who fixed it showed it on real processes.

**How it showed.** The only writer committed a release and a delete of two keys with a TTL of 4 s, in a partition of 32 s. 10 of 10 commits ended with `ErrOutcomeUnknown`, and were not saved.

**Cause.** The purge raised the slot's floor, as a next owner's delete would have. A single release asks the voters for their history of expiries, and a commit did not.

**Fix.** Before it gives up, the commit asks whether a member's generation ended with an expiry. Unless the member's own TTL can have passed, that was the replaced value's, so the commit was not applied and is repeated.
0 of 10 fail now.

**Cost.** A commit of keys with a TTL whose outcome stays unknown fails 2 s later. The limits of a single release remain, as the README lists them.

**Tests.** `TestLostCommitIsRepeatedAfterAReplacedValueExpired` and `TestLostCommitIsNotRepeatedWithoutProof`.

**A related lead that is no bug.** `expandCheck` drops the counter of a version, so a lagging voter can end a check early. The claim stays: a sold key is refused, and the history still frees an expired one (`TestExpandedCheckKeepsItsClaimAtALaggingVoter`).
