# A wide read of cached keys waited for the loads of other clients

**Found by** the agent's tester, a model.

**How it showed.** In an outage, 12 clients repeated `MGET`s of 5,000 uncached keys. An `MGET` of 3,000 watched keys waited for seconds, or answered `OVERLOADED`.

**Cause.** Loads reserved from the pool for commands, which the arguments of any command over 128 KiB need too. In an outage they held it until their timeout.

**Fix.** Loads have their own pool, which only a single load may exceed.
With one timeout for that pool, 22 of 36 wide transactions got `OVERLOADED` in a healthy cluster. So a load now keeps waiting while earlier ones succeed.

**Still open.** The arguments of waiting commands and open transactions can fill the pool for commands by themselves. A cached wide read in `MULTI` waits for loads.
No fix was tried: the agent must store a command's arguments before it knows that all keys are cached.

**Tests.** `TestCachedWideReadOvertakesBlockedLoads` and `TestOnlyASingleLoadExceedsItsPool`. `TestCachedWideReadOvertakesLargeCommands` is expected to fail.
