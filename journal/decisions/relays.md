# Relays

## The problem

Every client has a connection to every node, and an idle pair costs 18 to 25 TCP segments a second (measured from 30 to 240 nodes, with 25 to 200 clients).
Extrapolated to 1,000 nodes and 10,000 clients, that is 10 million connections, and a voter sends 3,333 copies of a write that all watch. A site 80 ms away fetches each record once for each of its clients.

## Options

Prototypes ran with 30 nodes and 300 idle clients. The last column is at 700 writes/s.

| option | connections | segments/s | cores: nodes, clients, middle | highest lag, ms | visible p50/p99, ms |
|---|---|---|---|---|---|
| Direct | 8,937 | 63,000 | 1.47, 1.34 | 571 | 1.3/8 |
| Heartbeats every 600 ms | 8,693 | 37,200 | 1.14, 0.77 | 1,405 | 1.1/7 |
| 3 proxies that only forward | 529 | 28,000 | 0.42, 0.92, 0.34 | 432 | 3.9/24 |
| **3 caching relays** | 1,089 | 9,900 | 0.30, 0.38, 0.13 | 702 | 4.4/25 |

Rejected without a prototype, or after a short one:

- **One freshness service for all nodes** removes only heartbeats, at most 40% of a loaded node's packets, and they are the failure detector.
- **Storage nodes as gateways** have too few records for each pair to batch, and would cache on the loop that votes.
- **A relay for reads only** leaves all connections, since every game server writes.
- **One stream for the whole ring** loaded quickly at 90 nodes, but one range without a quorum then raises the lag of every key.

## The design

A relay is the client's `view` joined to the node's `feed`, with a gate between them. Streams stay per range, so routes, barriers and reconciles keep their rules.

- **Channels instead of a list of forwarded kinds.** The client's network is replaced by virtual connections, each to one node. The relay checks a message against the credential and passes it on.
  The markers of cuts, which were added to the transport at the same time, passed through with no list to extend.
- **A barrier is the cache's watermark passing the request's arrival.** The prototype ran one upstream barrier for each request. Now any number of requests share one, or none if the watermark gets there by itself.
  A relay hastens at most 4,000 a second after a failover, and 500 for first loads.
- **The cache has a stream for every range, even without a key.** Otherwise a watermark would not cover the keys that are loaded later.
- **Forwarding has its own connection to each node,** so a write never waits behind a load. It is dialed ahead, since a standby's first write would otherwise wait for a handshake.
- **Channels have no credit of their own.** A client that stops reading fills its connection's queue of 32 MiB, and is then disconnected. The relay never stops reading from a node.

## The mass load

240 nodes, 400 clients with 1,000 keys each, and 8 relays start at once, on one machine. The prototype took 9 to 45 s with 100 clients. Its clients judged a relay range by range: a slow range moved to the other relay,
which cost a barrier there, which slowed further ranges.

| step | load, on CPUs that all processes share |
|---|---|
| A client judges its relay as a whole, by a probe every 40 ms | 1.5 to 1.75 s on 12 otherwise idle CPUs. With other work on them 9 to 21 s, and on 7 CPUs 60 s with about 3,700 changes of relay |
| The probe's timeout follows the slowest recent answer, a loading relay says so, and barriers are paced | Still collapsed on 7 CPUs |
| **Relays are compared by the ranges that they cannot reach, not by those that lag** | 8.6 s on 7 CPUs, with 9 changes, and each record fetched once for each relay |

These are single runs. The wrong guess was that timeouts caused the changes. Most came from comparing counts of stale ranges: a relay that loads has many, its standby has fewer until the clients arrive, and then they return.
A range that lags although one of its voters answers is no fault of the relay, so it no longer counts. The rules of the second step stay, for a relay whose own loop is slow. Their gain by themselves was not measured.
`TestAMassLoadStaysOnRelaysThatAreShortOfCPU` keeps the case.

## Results

Three runs each, on 32 vCPUs that ran nothing else. Direct and relayed runs of `busy` alternated.

| workload | target | runs | met |
|---|---|---|---|
| `idle`, load | 5 s | 1.63, 1.28, 1.22 s | yes |
| `idle`, highest lag | 700 ms | 526, 501, 516 ms | yes |
| `idle`, segments/s | A tenth of direct | 103,000, 77,000, 79,000, with the nodes' own | yes, against an extrapolated 1.7 million. One process cannot open the 96,000 sockets of a direct run |
| `busy`, relay's CPU | 0.8 core | 0.75, 0.74, 0.75. About two thirds is system calls | yes |
| `busy`, visible p99 | 25 ms above direct | 18.2, 15.3, 16.1 ms, against 4.6, 4.1, 4.4. The median is 8.3 against 1.6 | yes |
| `hot-key`, visible p99 | 50 ms | 35.8, 28.5, 35.1 ms | yes |
| `hot-key`, save p99 | 10 ms | 17.4, 9.2, 15.9 ms, with 23%, 1% and 20% steal | in one run |
| `faults`, kill and restart | 200 ms | 54, 39, 62 and 56, 81, 75 ms | yes |
| `faults`, a node joins | 200 ms | 150, 115, 200 ms | yes |
| `faults`, pause | 200 ms | 369, 262, 291 ms | **no** |
| `faults`, partition from the nodes | 200 ms | 137, 270, 303 ms | **no** |

The guess that a raised timeout causes the two misses was wrong. In one traced run, on shared CPUs, clients left the paused relay 61 to 75 ms after their unanswered probe, and the partitioned one after 61 to 105 ms of silence.
So the rest comes after the change, when about 20 clients compare and reload their keys on relays that have not cached them. It was not profiled. Loading a client's keys on its standby would shorten it, for twice the fetches.

`site` ran once, on 12 shared CPUs. 50 clients 80 ms from the nodes got 2.2 million records, for which their relay fetched 81,000. Through a partition of 15 s their views served every read, with no understated lag.
They were current again 5 s after its end. Why that takes so long was not investigated.

A cluster without relays was not timed against the commit before them.

## Not built

**One watermark for all unchanged streams of a batch** cut idle bytes 26-fold in the prototype. Without it, a relay lists each of a client's streams in each heartbeat. With 240 ranges, 400 idle clients receive 15 MB/s in all,
and spend about 2.7 cores on it. The number of packets is the same. It is the next step before 1,000 nodes, where a client would decode 10,000 updates a second.

A client does not prefer a relay of its own rack.

## Checks

The simulator's `-relays` kills, pauses, drains and cuts off relays beside its other faults, with ring changes, commits, purges, leases and recoveries. `ringkv-mutate -run ^relay-` has the planted defects.
Seven of the eight fail within 135 seeds. A cache that survives a recovery passed 400 seeds, and needed a directed test: the relay must have the new ring, and be unable to reload.
Two more are not listed. Passing on a stream that spans two ranges is harmless, since the feed refuses it. Counting twice the time for which the gate has held an `OpenStream`
was not caught in 400 seeds. It would affect only the first watermarks of a stream that had to wait.
