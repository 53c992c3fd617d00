# `RKV.UNWATCH` removed keys that other connections had read

**Found by** the tester of clients and connectors, a model, on real processes.

**How it showed.** One connection read a key, and another unwatched its prefix. In an outage, the next `GET` answered `UNAVAILABLE`. `544aa63` has it too.

**Cause.** A read under a prefix adds no entry, and only the expiry of a closed connection's prefix added them.

**Fix.** An unwatched prefix expires in the same way, at the next probe that reaches the cluster.

**Cost.** Its keys stay loaded for about a second longer. The fix caused [regressions](unwatched-prefix-evicts-read-keys.md).

**Tests.** `TestUnwatchedPrefixKeepsItsReadKeysAndHasNoRetention` and `TestPrefixStaysIfAnOutageFailsTheWatchOfItsKeys`.
