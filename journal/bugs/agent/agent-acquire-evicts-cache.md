# `RKV.ACQUIRE` evicted the agent's cache

**Found by** the clients' tester, a model.

**How it showed.** With the nodes paused, 300 new connections each sent one `RKV.ACQUIRE`. The agent evicted all 100 cached keys, and a `GET` of one answered `UNAVAILABLE`.

**Cause.** A pending acquisition counted 4 MiB for each key of unknown size, whether or not the budget had that much, and eviction made space for it.

**Fix.** An acquisition counts only if it fits. Otherwise it waits until it is its connection's only pending reply, which the manual already puts outside the budget.

**Test.** `TestAgentLimits/cache_of_an_acquirer`.
