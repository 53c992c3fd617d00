# Large half-closed pipelines made the agent refuse earlier ones

**Found by** the agent's developer, a model, with a larger run of the [connectors' tester's case](agent-half-closed-loaders.md).

**How it showed.** 32 clients pipelined 20,000 `SET`s of disjoint keys each, and half-closed. 30% got `ERR other connections wrote too many keys to remember`.

**Cause.** The agent remembers each key that is written after a connection has hung up, until that connection ends. Nothing slowed the later connections that filled this table.

**Fix.** Once it is half full, a half-closed connection waits for those that hung up before it. The first adds no keys, and its end frees those that only it needed.
The same run saves every key, over a Unix socket and TCP, as does one with 60,000 keys each.

**Cost.** Such connections run mostly in turn: 20 s for that run on a loaded machine, and 15 s without the half-close. One that writes nothing delays the others for one or two write timeouts, after which they go on.
Open and fully closed connections never wait. So they, or a stalled connection, can still overflow the table, and the oldest closed connections are then refused.

**Tests.** `TestHalfClosedConnectionsPastTheKeyLimitAreNotRefused`, `TestStalledHangupDelaysLaterOnesOnlyOnce`.
