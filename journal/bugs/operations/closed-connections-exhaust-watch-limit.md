# The prefixes of closed connections filled a node's limit of watches

**Found by** the clients' tester, a model.

**How it showed.** Connections watched a prefix for each player, and quit. After 52,500 prefixes on nodes of 256 MiB, `RKV.WATCH` got `OVERLOADED` with no connection open, also through other agents.

**Cause.** A released prefix stayed watched for a client that reconnects, until an eviction. An empty one counted no memory, and a refused `RKV.WATCH` evicted nothing.

**Fix.** A watch that a node refuses evicts entries and is repeated, for at most 16 attempts and 1,240 entries.
That does not help another agent, so all but the 256 newest released prefixes are unwatched after 10 s. They expire only after a successful probe, since nothing could load them again in an outage.

**Cost.** A client with more prefixes that reconnects after over 10 s waits for their load.

**Tests.** `TestPrefixesOfClosedConnectionsLeaveRoomForWatches` and `TestReleasedPrefixesExpire`.
