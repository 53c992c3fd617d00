# Ephemeral keys displaced the claims of closed writers

**Found by** the tester of discards and sold keys, a model, on real processes. It is a regression of [storing ephemeral claims](../agent/clean-restart-misjudges-claims.md).

**How it showed.** A writer closed with 46,000 ephemeral keys of 53 bytes. After a reopening, it or another name of its client created a sold key again, far below the documented 170,000 keys.

**Cause.** The keys of expiry checks shared the 4 MiB of the claims. Keys with a TTL had always done so.

**Fix.** Those keys have their own 4 MiB, and further checks are stored by hash. So a check never displaces a claim.

**Cost.** Closed writers can take 11 MiB instead of 4. A close now also copies the claims of many keys with a TTL, which [stalled the client](close-stalls-client.md).

**Regression,** found by the tester of claims, a model, on real processes. Only an upgraded node answers a check by hash, so beside older nodes the successor missed the expiry, and refused the key after a sale in its slot.
Every check now keeps its key while the last connection to any member had a format version below 4, as in an open writer. The limit on claims still bounds their number.
Until the upgrade, closed writers can so take about 170,000 times the length of a key more. On real nodes of `544aa63`, `SET` of the expired key got `NOTOWNER` before and gets `OK` now.

**Tests.** `TestInheritedCheckSeesAnExpiryAtOlderVoters`, `TestExpiryChecksDisplaceNoClaimsOfAnyName` and `TestClosedWritersShareOneLimitForTheKeysOfChecks`. `TestClaimsOfClosedWritersAreBounded` reached the limit with long keys, which was this bug, and now reaches it with claims.
