# Keys that were read left the agent with an expired prefix

**Found by** the agent's tester, a model. It was a regression of `a6ac7ae`.

**How it showed.** A connection watched 400 prefixes and closed. Another read a key of each. Seconds later, 144 of those answered `UNAVAILABLE` in an outage.

**Cause.** A read under a prefix adds no entry for its key, and the expiry of the prefix ignored reads.

**Fix.** Before a prefix expires, each of its existing keys that is marked as used gets an entry. Keeping the prefix instead would let closed connections fill a node's limit of prefixes again.
Such a watch completes before a node can refuse it, so at most 4,096 keys are added each second.

**Failed attempt.** The first fix missed absent keys, and those that were deleted after their read, since the view cannot list them. Each prefix now records them.
Past 1,024 of them, or 1/32 of `--max-bytes` for all prefixes, the prefix stays until it is evicted.
It also missed a key that was first read between the listing and the expiry, which a script showed on real processes. Such a read now records its keys, and the agent loads them again.

**Cost.** Prefixes with many read keys expire later. While any prefix is watched, a read of an absent key takes a shared lock.

**Tests.** `TestExpiredPrefixKeepsTheKeysThatWereRead`, `TestExpiredPrefixKeepsAnAbsentKeyThatWasRead`, `TestExpiredPrefixKeepsAKeyThatWasReadAndThenDeleted`, `TestKeyThatIsReadDuringAnExpiryIsLoadedAgain`, `TestPrefixWithTooManyAbsentKeysIsEvictedButDoesNotExpire` and `TestPrefixesDoNotExpireInAnOutage`.
