# Half-closed connections with disjoint keys refused each other's writes

**Found by** the connectors' tester, a model.

**How it showed.** 32 clients pipelined 1,000 `SET`s each, and half-closed. 27 to 34% got `ERR other connections wrote too many keys to remember`.

**Cause.** Each connection that had hung up kept its own copy of the keys written since, in an equal share of 262,144 entries.

**Fix.** One table has each key once, with the rank of its last write among the hang-ups. The same run saves every key, as do 200 clients with 100 keys and 32 with 8,000.

**Cost.** The table is still bounded. Past 262,144 keys it drops at least its older half, and the connections that need those are refused: 30% of the writes of 32 clients with 20,000 keys each.
[A second fix](agent-large-half-closed-loaders.md) makes later connections wait instead.

**Tests.** `TestHalfClosedConnectionsWithDisjointKeysAreNotRefused`, and `TestForgottenTargetsRefuseOnlyTheOldestHangups` for the bound.
