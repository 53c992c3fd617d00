# `RKV.WATCH` waited for an unrelated range

**Found by** the clients' tester, a model, on real processes. It was a regression of `8949071`.

**How it showed.** With a full cache and one range unavailable, each `RKV.WATCH` of a healthy prefix after an `RKV.UNWATCH` took 5 s, and some answered `UNAVAILABLE`.

**Cause.** A watch that lacks memory first expires the unwatched prefixes. That watches their read keys, or waits for the probe that does, and took the command's whole timeout.

**Fix.** The expiry gets half of the remaining timeout. After a failure, commands skip it until a probe's expiry succeeds. The tester's three watches now take 0.05 s each.

**Cost.** The first watches of an outage can still wait for half of `--write-timeout`. A watch that skips the expiry evicts other keys.

**Tests.** `TestBlockedExpiryTakesHalfOfOneCommandsTimeout` and `TestPrefixStaysIfAnOutageFailsTheWatchOfItsKeys`.
