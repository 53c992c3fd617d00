# A wide read of cached keys waited for the loads of other clients

**Found by** the agent's tester, a model.

**How it showed.** In an outage, 12 clients repeated `MGET`s of 5,000 uncached keys. An `MGET` of 3,000 watched keys waited for seconds, or answered `OVERLOADED`.

**Cause.** Loads reserved from the pool for commands, which the arguments of any command over 128 KiB need too. In an outage they held it until their timeout.

**Fix.** Loads have their own pool, which only a single load may exceed.
With one timeout for that pool, 22 of 36 wide transactions got `OVERLOADED` in a healthy cluster. So a load now keeps waiting while earlier ones succeed.

That was not enough: open transactions and the arguments of waiting commands filled the pool for commands by themselves.
A command or transaction that finds that pool full, and has so far read only cached keys, now uses another, of 1/32 of the limit plus one command.
If it then turns out to need the cluster, it must return to the pool for commands before it runs. So an outage does not fill the new pool.
That pool counts toward the limit for commands. Without that, 12 clients with reads of 215,000 keys took an agent of 128 MiB to 181 MiB instead of 155.

**Cost.** After a failed probe, a command that waits to return gets `OVERLOADED` as soon as a cached read needs its memory. In a healthy cluster that rule refused 12 to 21 of 36 wide reads, so there the cached read waits. Clients that stall in the middle of wide cached reads can still fill both pools.

**Tests.** `TestCachedWideReadOvertakesBlockedLoads`, `TestOnlyASingleLoadExceedsItsPool`, `TestCachedWideReadOvertakesLargeCommands`, `TestOnlyCachedReadsUseTheirPool` and `TestUncachedReadLeavesThePoolOfCachedReads`.
