# One router in the client

## Problem

Writes, plain reads and streams each chose a voter by a rule of their own, in about 1,500 lines of `writer` and `view`. Relays had added a fourth case.
There were three backoffs, two estimators for a hedge delay, and two orders of preference. A preference for a rack would have been written three times.

## Design

Package `router` owns all that a client knows of the voters' speed and health. `view` keeps only what decides a barrier, and `writer` only its windows and waiting keys.
They describe themselves through two interfaces, `Streams` and `Origins`. No choice of the router can make an answer wrong.

One function, `chooseVoter`, serves every request: the least penalty, then not clearly slower than another, then room in the window, then the order of preference.
A caller supplies only the order and the penalties. One `Breaker` serves refused writes, failed reads and streams, and a relay's refusals. A relay is the source of every range, and is never ranked.

Two rules came from traces of resizes. A range that must move prefers a voter in whose log its views hold a cursor: the preferred one was usually the incoming voter,
at which every key is compared. And a retried write precedes the keys that have not been sent: one had waited six times behind a backlog of 1 s.

## The feedback loops

Each was switched off in turn, to see what defends it.

| loop | result | evidence |
|---|---|---|
| The reads' mean and deviation | **Replaced** by the writes' percentile | See "What failed" |
| The backoffs of reads, and of a relay | **Replaced** by the writes' circuit breaker | |
| The common silence of all sources, taken for a stall of the client | **Deleted** | Below |
| A node's write latency; the percentile of all | Kept | [origins.md](origins.md). Without its jump after two slow round trips, `TestDelaysFollowSlowCommitsAndLinks` fails |
| Writes to the source, by the client's rate | Kept | 3 to 4% of the CPU, in [saturation.md](saturation.md). Not measured again |
| Writes to a node that asks to be avoided, if the other's window is full | Kept | Its test fails |
| A source's delay, and the optional moves | Kept | [sources.md](sources.md) |
| The timeout that false alarms raise, also on a closed stream | Kept | Its test fails |
| The probe of a suspected source | Kept | Two tests of failover time fail |
| The rate of a load | Kept, and later [replaced](load-progress.md#a-link-for-each-node) | Its test fails |
| A voter's backlog, and bytes as a heartbeat after one | Kept | A slow client moves 13 times a minute instead of 5, at the same lag; and it times out on a working source |

No test failed without the common silence, so it was simulated: 9 nodes in 3 racks, 8 clients, three seeds each. It halves the moves when the client's own link
stalls, which costs no latency. But a client's sources are often all in one rack, whose loss it then waited out for 300 ms.

| 6 s of | moves with it | without | records sent, without / with | worst second's p99 with it, ms | without |
|---|---|---|---|---|---|
| A silent rack | 27 to 45 | 48 to 54 | 1.00 | 30, 268, 274 | **24 to 25** |
| The client's link stalls for 100 ms in each second | 231 to 248 | 448 to 466 | 1.07 | 162 to 166 | 164 to 166 |
| Jitter of up to 60 ms | 160 to 189 | 264 to 277 | 0.99 | 179 to 191 | 189 to 194 |
| 1% of messages stall for up to 2 s | 284 to 322 | 360 to 374 | 0.98 | 4,561 to 5,462 | 4,935 to 5,810 |

The lag tests pass 80 seeds either way. Commit `8aeadb8b` has the rule.

## The tail under faults

Simulated: 6 nodes in 3 racks, 6 clients without a rack, 1,000 writes/s, links of 0.2 to 1 ms with rare delays of 10 ms.
A cell has the median and the highest of 9 seeds, for the visible p99 of the worst node's keys in the worst second, in ms.

| fault | three policies | one router | and no common silence |
|---|---|---|---|
| None | 9.6, 10.2 | 9.8, 10.9 | 9.8, 10.9 |
| Kill | 10.6, 11.6 | 10.2, 11.1 | 10.2, 11.1 |
| Pause | 12.1, 14.0 | 12.1, 13.1 | 12.0, 12.9 |
| Power loss | 11.9, 13.8 | 12.2, 12.6 | 12.0, 12.5 |
| A disk that takes 100 ms | 21.4, 23.2 | 21.9, 22.6 | 21.5, 22.6 |
| A link that adds 30 ms | 12.5, 62.6 | 12.4, 15.9 | 12.4, 61.7 |
| A silent rack | 262, 284 | 216, 258 | **13.4, 17.0** |

On processes: `helmsgate-small` on an idle 32-core machine, 2 CPUs for each node, data in a tmpfs, three alternating runs of 4 s, or 16 s with the faults. The nodes still ran in cycles.
A cell has the median and the range. The second build also has racks and `Poll`, both unused, and lacks the fix for long links below.

| | three policies | one router |
|---|---|---|
| 15,300 writes/s: visible p99, ms | 3.6 (3.1 to 4.1) | 3.3 (3.3 to 4.6) |
| µs a write: nodes; client | 368 (355 to 403); 452 (432 to 452) | 374 (367 to 375); 446 (423 to 449) |
| 76,600 writes/s: visible p99 | 14.5 (13.0 to 16.8) | 10.2 (10.0 to 10.5) |
| µs a write: nodes; client | 57 (50 to 61); 121 (120 to 130) | 49 (46 to 49); 118 (112 to 120) |
| Worst second of a pause | 6.6 (5.8 to 7.4) | 7.1 (6.0 to 9.5) |
| Of a kill | 4.6 (3.8 to 4.8) | 4.4 (3.4 to 4.9) |
| Of a silent rack | 225 (210 to 247) | **9.7** (8.4 to 10.3) |

I did not look for the cause of the gain at 76,600 writes/s.

## Planted defects

`ringkv-mutate -run ^router-` breaks 11 rules of the router and 2 of the choice of a relay. No seed can catch one, since no choice makes an answer wrong, so each names its directed test.
Three passed the tests that were expected to catch them, and got new ones: the rack margin, the order of voters that have all failed, and the comparison before a hedge.

## What failed

- The common silence had also covered a client's first streams on long links. Without it, clients 80 ms from the nodes left every source before its first answer, and loaded some keys twice.
  Until the first batch, a client with several sources now waits 300 ms. The trace also showed a range's lag being compared with one probe, although a healthy stream's lag peaks at two barriers.
  With nodes 160 ms apart, 4 clients moved up to 62 times in 30 s, and now never. Starting the typical delay from the first batch instead failed the lag tests.
- **The code did not shrink.** I expected 600 lines fewer, and the client has about 490 more. Accessors, the two interfaces, their adapters
  and the headers of 14 small files cost more than the shared rule saved, and every large part of the monitor turned out to be defended by a test.
- One percentile for all reads hedged most slow reads in a rack 80 ms from the others. A read takes 0.3 ms there, or 80 with a barrier, and the
  estimator falls fast after samples under a quarter of it. Reads with a barrier now have an estimate of their own: 21 hedges in 3,000 reads, against 1,894.
