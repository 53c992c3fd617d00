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

These runs preceded the changes below. [The manual](../../docs/performance.md#racks-relays-and-remote-sites) has the later ones.

## The slow failovers

A trace of each client's change of relay and of each stream's phases found these causes.

| cause | evidence | change |
|---|---|---|
| The feed counted a request's `ReplayAge` from the moment at which the gate released it | The gate held the request for 50 to 100 ms, for a barrier and for the keys that the relay had not cached. A busy stream's lag is only 30 ms, so the replay missed the first changes of the fault. They came with the comparison of 22,300 keys, which ended 270 to 370 ms after the fault | The gate adds the time for which it has held the request |
| The delays of a standby raised the timeout of the relay in use | After one relay had been paused for 1.5 s, clients that kept it as their standby waited 940 to 1,050 ms at the next fault of another. The first analysis had ruled the timeout out, from one trace with a single fault | Only the relay in use, or the one just left, raises it |
| The replay waited for the barrier | A relay spaces a range's barriers by 250 µs for each range of the ring. Not seen with 6 ranges | The replay goes first, as at a node |
| A relay with an empty cache replayed all that it had just loaded | The paused relay's clients went to three others. At the two warm ones their first requests completed 170 to 200 ms after the fault, and at one that had restarted after 460 to 790. It sent each of 9 clients the prefix of 20,000 keys with its values | A replay starts after the last load of a prefix. The comparison needs only versions |
| The replay of a cached prefix waited for the load of the client's other keys | By reading the code | What is subscribed is also replayed when the request arrives |

Each has a directed test in the simulator. The worst second of a pause that follows another relay's restart, in ms, on 14 CPUs of a busy machine:

| changes | runs | steal, % |
|---|---|---|
| The first three | 285, 401, 195, 201; and 709, 864, 195 in `faults.json` | 2 to 19 |
| And the last | 143, 205, 223, 379 | 6 to 27 |
| And comparisons wait for up to 250 ms while a subscription waits for a load. **Removed** | 750, 348, 438, 285 | 11 to 32 |
| All five | 119, 144, 113, 255, 106, 170; and 201, 131, 442 in `faults.json` | 0 to 2 |

The steal differs, so the rows do not show each change's gain. The first three were not timed apart.

**The pause still misses 200 ms in about half of the runs.** Eight more traced runs gave 381, 246, 354, 272, 184, 133, 358 and 189. Clients leave after 60 to 115 ms. In the three slowest, 9 or 10 of them went to the relay that had restarted
2 s earlier, which needed about 250 ms to load their keys and the prefix into its empty cache. A restarted relay at once becomes the standby of the clients that prefer it.
[Keeping the present standby](#keeping-the-present-standby) avoids that, but slows the next failover. Loading a client's keys on its standby was not tried.
A timeout for each relay was tried first: in `TestAMassLoadStaysOnRelaysThatAreShortOfCPU` it made 123 changes of relay, against 58 before and 66 with the chosen rule.

**A ring change still makes a relay's clients compare all keys of each range that splits or merges,** since a relay gives no cursors. When 6 nodes become 7, that is every range.
On a machine with five times as many runnable threads as CPUs, two joins in three then delayed some changes by 3 s. Cursors into the relay's own history would avoid it. They must also cover
the keys that the cache has dropped and loaded again meanwhile, and were not built.

## Keeping the present standby

`d09a36ef` has this rule, with its tests, and the next commit removes it. A client fails over to its oldest connection. A newer connection replaces the standby only after the return delay.
A first version marked only the relays that the client had seen fail. In the simulator 3 of 40 clients still reached the empty relay: the fault made them dial it, and it answered before their standby.
With the age of the connection none did, against 9 without a rule.

The worst second's p99 in `faults.json --relays 4 --data-share 0.01`, in ms. The versions alternated on 14 CPUs of a busy machine, with 0 to 8% steal. The first five runs of each were the most disturbed.

| | 11 runs | median | over 200 |
|---|---|---|---|
| Pause, without the rule | 893, 315, 123, 403, 420, 140, 244, 203, 309, 116, 293 | 293 | 8 |
| Pause, with it | 164, 228, 105, 131, 420, 79, 97, 201, 94, 69, 123 | 123 | 3 |
| The partition 5 s later, without | 173, 163, 124, 138, 229, 147, 101, 112, 136, 114, 155 | 138 | 1 |
| The partition, with it | 477, 240, 181, 328, 406, 153, 109, 395, 196, 114, 360 | 240 | 6 |

So the rule confirms the cause, and moves the miss to the next fault. Every fault of a relay met the goal in 5 runs with it, and in 3 without, which 11 runs cannot tell apart.
The likely reason is that a restarted relay takes no clients for 30 s or more, so the others have more, and hand them to fewer. Simulated, with 120 clients:

| clients of each relay | without the rule | with it |
|---|---|---|
| After the kill of the second relay and the pause of the first | 0, 18, 53, 49 | 0, 0, 58, 62 |
| After the partition of the third | 21, 39, 0, 60 | 42, 0, 0, 78 |
| The most at one relay while 4 restart in turn, 5 s apart | 57 | 88 |
| The same with 12 relays | 24 | 30 |

A relay has one core. Three quarters of all clients at one relay, in an ordinary rolling restart, are a greater risk than one slow second after two faults, so the rule was removed.
A restarted relay that loads its standby clients' prefixes in advance would be warm and also take its share. That needs a new message, and was not built.

Both were built later: see the next two sections.

## A standby that caches large prefixes

| option | cost | verdict |
|---|---|---|
| A standby has streams for all of a client's watches | Twice the subscriptions and deliveries at every relay, whose CPU is the limit | Rejected by arithmetic |
| A standby caches all of them, and delivers none | Twice the records from the nodes, for keys that one client watches. A failed relay's clients spread over many others, and each loads a few thousand keys in one round trip | Rejected by arithmetic |
| **It caches only the prefixes of over 2,048 keys** | None where its own clients watch them too, which is the usual case. A large prefix that one client watches is fetched twice | Chosen |

The probe of a standby, once a second, names up to 16 such prefixes. The relay takes and releases a reference, so the existing retention keeps the prefix, and a shortage of memory frees it first.
After such a shortage it ignores them for 30 s, or a prefix that does not fit would load at every probe. While it frees such a prefix, it refuses no watch of its own clients; [the review](../measurements/test-review.md#changes-of-behavior) found that it did. Probes now pass the authorizer, since they cause loads.

The worst second's p99 in `faults.json --relays 4 --data-share 0.01`, in ms, alternating on 32 idle vCPUs. The second build also has the cursors below, which only a ring change uses, and an hour of other commits.

| | kill | pause | partition | restart | join | relays' cores | steal, % |
|---|---|---|---|---|---|---|---|
| Before | 51, 44, 58 | **212, 348, 367** | 165, 112, 79 | 65, 29, 36 | 141, 136, 133 | 1.42, 1.33, 1.30 | 5.6, 0.2, 0.2 |
| After | 44, 27, 30 | 103, 123, 107 | 113, 108, 144 | 67, 44, 50 | 190, 92, 142 | 1.38, 1.37, 1.32 | 1.3, 0.3, 0.1 |

## Cursors

A relay numbers the changes of its cache, and the feed's history and the client's resumption work as at a node. The history lacks a key while the cache does not watch it, which takes two rules:

- A client discards its cursors with its connection. Otherwise it could load a key at relay B, and return to A with a cursor from before A ever cached that key. Without this rule, seed 167 fails.
- When the cache drops a watch, the cursors from before its last release are void. That is 30 s ago, unless memory is short. Voiding the cursors from before each *addition* would be simpler, but new watches arrive all the time.

The directed test of the second rule first passed without it. A stream gets a cursor only with an update, so a quiet one has an old cursor, which covered the key by accident.
For the same reason, a quiet range of a busy relay still compares its keys once 65,536 other changes have passed.

**Cursors cut the records of a join, and not its latency.** I had expected both. `busy` for 5 s with one join, 4 relays, and all processes on 6 vCPUs; the load alone is about 440,000 records:

| | records sent to clients, thousands | worst second's p99, ms |
|---|---|---|
| Without cursors | 1,406, 1,365, 1,374, 1,403 | 311, 279, 475, 473 |
| With them | 878, 662, 520, 467 | 565, 246, 492, 309 |
| No relays, in three later runs | | 98, 101, 82 |

One earlier pair on 14 CPUs, 528 against 107 ms, had suggested a gain. The CPUs are saturated in that second, and saves are as late as changes, so the time goes into queues for CPU.
By reading the code, the work that remains is that each split or merge closes every client's streams, and each subscribes to its 2,300 keys again. I did not profile it. A stream that survives a split would avoid it.
Cursors stay because the comparison grows with a prefix's size, and the subscriptions do not.

## Idle lag and probes

An idle run's lag is 500 to 522 ms in every second but the first after the mass load, where three runs had 1,160, 512 and 623. The high run was the first on a new virtual machine, as was an earlier one with 712.
Just before that second, the benchmark collects garbage twice and touches its whole heap, in the process that runs all 400 clients. That is the likely cause, and was not proven.

A client probes its relay every 40 ms. With 200 ms, `busy` took 0.59 and 0.47 of a relay's core against 0.58 and 0.55. Relative to the nodes' CPU time in the same runs, that is 4 to 7% less.
By arithmetic, probes are a quarter of the segments in `idle`. They were kept: an idle client has no other sign of a pause within 100 ms, and a busy one learns from them that its relay is loading.

## The hot key's saves

A probe in a process of its own wrote another key 500 times a second, through one of the same relays. p50 / p99 of a save in ms:

| | the benchmark's writer | the probe | the probe, without a relay | cores of the 2,000 clients |
|---|---|---|---|---|
| 32 vCPUs, three runs with at most 1% steal | 3.7 to 3.9 / 9.3 to 10.5 | 1.2 to 1.3 / 3.1 to 3.4 | 0.9 to 1.0 / 2.5 to 3.0 | 13.3 to 13.6 |
| The same with 4, 9 and 26% steal | 4.1 to 6.8 / 11.3, 12.6, 24.2 | 1.5 to 2.7 / 4.0, 5.2, 12.1 | 1.1 to 1.9 / 3.7, 4.5, 9.3 | 12.1 to 13.3 |
| 14 vCPUs, four runs | 0.7 to 0.8 / 3.6 to 5.1 | 0.5 / 2.3 to 2.7 | | 7.2 |

So a relay adds about 0.3 ms to a save, and 0.5 at p99. The rest is steal, and the one process in which the writer runs beside 2,000 clients. With 32 processors that process needed
nearly twice the CPU time of 14. Its visible p99 was 28 ms against 12. The relays were not changed for this.
With the clients in 16 `load` processes of 2 processors each, on the same 32 vCPUs, the save p99 is 7.0, 5.7 and 4.4 ms, and the visible p99 22, 17 and 14.

## A cluster without relays

Against `06ac14c5`, the last commit before relays, `helmsgate-small` at 15,300 writes/s took 368, 384 and 390 µs a write in the nodes against 347, 369 and 368, and 306, 318 and 300 in the client library against 277, 283 and 270.
About 220 commits lie between the two. One pair of profiles shows no function of relays or channels in either side. In the client, choosing an origin is 1.5%, encoding deltas 1.1%, and allocating entries 2% more than before. The rest was not attributed.

Three later pairs, at `32582e54` on 14 CPUs with at most 2% steal, took 178, 171 and 175 µs a write in the library's own functions, against 190, 180 and 159. The Go runtime took 92, 79 and 72 against 48, 56 and 65.
Their sum is 6 to 13% higher, and the profiles put that in the scheduler: 67 µs a write against 46, mostly the search for work and futex calls. The nodes send 11% more messages for a write, which may be why.
Compression takes 3 µs more, which was not explained. The router takes 3 µs and the delta encoder 2, while views and the transport take 11 less. No function was worth a change.

## A relay of the client's rack

`RelayStatus` names the relay's rack. A client moves each relay of another rack to the end of its random order, so the existing rules choose, fail over and return.

- Before its first relay, it closes the connection to a remote one and dials on, or it would load its keys twice. It stops after 32, since a mistyped rack would otherwise cost 10,000 clients 200 handshakes each.
- At first 4 of 12 clients left their rack in a failover. The fault makes a client dial a third relay, which answered before the local standby did. A remote relay now waits for that answer.
- Racks in the list of addresses would need no search, but must be kept equal to the relays' flags in every client's configuration.

## A remote site

`site.json --relays 2`, three runs on 14 CPUs that other runs shared. 50 clients 80 ms from the nodes got 2.4 to 2.6 million records, for which each relay fetched about 80,000.
Through a partition of 15 s their views served every read, with no understated lag. Their lag was under 1 s from the second or third second after its end, and the visible p99 was usual again after 2.9, 3.0 and 4.0 s.
The first 1.4 to 2.2 s pass before a relay hears from a node again, and the rest is the backlog of 15 s of writes.

[shared-watermark.md](shared-watermark.md) has the heartbeats.

## Checks

The simulator's `-relays` kills, pauses, drains and cuts off relays beside its other faults, with ring changes, commits, purges, leases and recoveries. `ringkv-mutate -run ^relay-` has the planted defects.
Of the first eight, seven fail within 135 seeds. A cache that survives a recovery passed 400 seeds, and needed a directed test: the relay must have the new ring, and be unable to reload.
Two more are not listed. Passing on a stream that spans two ranges is harmless, since the feed refuses it. Counting twice the time for which the gate has held an `OpenStream`
was not caught in 400 seeds. It would affect only the first watermarks of a stream that had to wait.
