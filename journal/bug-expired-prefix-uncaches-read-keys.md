# Keys that were read left the agent with an expired prefix

**Found by** the agent's tester, a model. It was a regression of `a6ac7ae`.

**How it showed.** A connection watched 400 prefixes and closed. Another read a key of each. Seconds later, 144 of those answered `UNAVAILABLE` in an outage.

**Cause.** A read under a prefix adds no entry for its key, and the expiry of the prefix ignored reads.

**Fix.** Before a prefix expires, each of its existing keys that is marked as used gets an entry. Keeping the prefix instead would let closed connections fill a node's limit of prefixes again.
Such a watch completes before a node can refuse it, so at most 4,096 keys are added each second.

**Cost.** Prefixes with more such keys expire later.

**Still open.** An absent key has no record in the view, so the expiry cannot find it. No fix was tried: each read would have to record its key.

**Tests.** `TestExpiredPrefixKeepsTheKeysThatWereRead`. `TestExpiredPrefixKeepsAnAbsentKeyThatWasRead` is expected to fail.
