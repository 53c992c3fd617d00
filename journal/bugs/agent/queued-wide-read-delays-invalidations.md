# A wide read that waited for memory delayed invalidations

**Found by** the tester of clients and connectors, a model, on real processes.

**How it showed.** A tracking connection whose wide read waited for the loads of others got no invalidation for 4.5 to 6.7 s, in a healthy cluster.

**Cause.** `waitForMemory` sent none.

**Fix.** The waits for loads and for large commands send them.

**Not changed.** The waits for the memory of replies and writes, which `--write-timeout` bounds. They can come between a read and its reply, where an invalidation would let the client keep the older value.

**Tests.** `TestWideReadSendsInvalidationsWhileItWaitsForOtherLoads` and `TestLargeCommandSendsInvalidationsWhileItWaitsForMemory`.
