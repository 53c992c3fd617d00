# One client of the agent starved the others, or kept its lease after its host was gone

**Found by** a stress tester and a tester of other systems' bug reports, both models, on `0b590d3`. All three faults are a resource that a client held without a bound.

| fault | cause | fix | before | after |
|---|---|---|---|---|
| Beside a load of 600,000 keys by `RKV.SETASYNC`, other connections' `SET` and uncached `GET` were slow | Only memory bounded the backlog, which saturated the client's one event loop | A write waits for the one 1,024 before it, until that is 50 ms old | Median 500 to 600 ms | 6.4 and 5.5 ms, as beside a pipeline of `SET` |
| Under `ulimit -n 1024`, 1,100 connections hung, and each restarted node was lost to the agent | Connections were compared only with `--max-connections` | Clients get three quarters of the descriptors, and HTTP a sixteenth | Every write failed after a rolling restart | `OVERLOADED` past 768; 30,160 writes saved, none failed |
| A lease of 2 s outlasted a host without power | Go's default keepalive: 15 s and 9 probes of 15 s | `RKV.OPEN` sets keepalive and `TCP_USER_TIMEOUT` from its lease | Lapsed after 150 s | After 4 s |

Each "after" is one run on a busy machine.

| option | why not |
|---|---|
| A plain bound on a connection's incomplete writes | `RKV.SETASYNC` exists so that a tick never waits for an outage. One unavailable range would block it after 1,024 writes |
| Reserve descriptors by the number of nodes | A cluster can grow after the clients have connected |
| A silence timeout of exactly the lease | Probes are at least 1 s apart, so with a lease of 2 s one lost packet would end it. Three must be lost |

**Cost.** In an outage a connection queues at most 20,000 asynchronous writes a second. A client with a lease that reads no reply for as long, with full socket buffers, is closed before the usual minute.

**Tests.** `TestAsyncWindowWaitsOnlyForARecentIncompleteWrite`, `TestAgentKeepsDescriptorsForItsNodes`, `TestLeaseOfASilentHostLapses`.
