# Origins and hedges by measured latency

Supersedes the health levels, the budget and the failover accounting of [hedging.md](hedging.md).

## Problem

On 60 machines, six origins with 9% of the deliveries had 66% of the slowest 1%. Their hosts took CPU time from them, so they were
slow without being silent. The writer knew only three states of a node (good, one late request, suspected), and so kept choosing them.
Hedges were governed by a budget, free failovers, a debt for false failovers, and a longer delay while in debt. Under overload those
rules still let one client hedge up to 965 requests in a spike.

## Design

One figure for each node, `measureLatency`: the larger of its mean recent latency and its present silence. Without samples the mean
decays to the cluster's typical latency, with a half-life of 1 s, so an avoided node is tried again. One comparison,
`latency.IsClearlySlower` (over 1.5 times plus 1 ms), which views use for their sources too.

- A write goes to the voter that its slot prefers, unless that is clearly slower than typical and than another voter.
- After 1.25 times the 90th percentile, it is hedged if its origin is clearly slower than the other voter.
- Overloaded voters are equally slow, so neither happens. There is no budget.

## Options, under overload (simulated)

`ringkv-sim -overload`, seeds 1 to 16. A share is the records saved in a spike of 10 times capacity, over that capacity; the limit is 0.75.
Hedges are those of the first client.

| variant | lowest share | hedges: median, highest |
|---|---|---|
| Budget and health levels | 0.88 | 138, 965 |
| The comparison, with a suspected node counted as slow | **0.54** | 204, 1,209 |
| The same, and the other voter's oldest request counts against it | **0.57** | 98, 2,007 |
| Suspicion no longer makes a node slow, but still allows an early hedge | 0.87 | 20, 452 |
| Chosen: neighbors' hints decide nothing | 0.87 | 11, 276 |

The first guess was that equal means would be enough. They are not at the start of a spike, when no slow reply has arrived yet. The real
cause of the hedges, though, was suspicion: overloaded nodes report each other in turn, and each report moved every outstanding request.

Dropping the rule that adopts two slow round trips in sequence at once also failed. With 1.2 s commits, hedged phase 1 requests preempted
each other for good (`TestDelaysFollowSlowCommitsAndLinks`), so it stays.

Late replies of a node that was paused used to raise the percentile for the whole cluster. A reply that a hedge has overtaken now counts only for its own node.

## On 18 storage and 24 load machines

`scale/steady-18.json`, 12 healthy seconds, two runs each in one series, on `7d5a489`. The machines grew faster during the series,
so the first run of the first two rows is too high, and only differences over 25% are sure. Latencies in ms.

| build | visible p99, worst class | price p99 | save p99 | packets for each write | worst second of a paused node's keys |
|---|---|---|---|---|---|
| Before | 141, 87 | 105, 73 | 100, 70 | 13.2, 13.5 | 558 |
| Origins by latency, hedge at 2 times the percentile | 148, 81 | 103, 61 | 96, 62 | 12.7, 13.8 | |
| and [overlapping records](hot-keys.md) | 82, 80 | 69, 63 | 76, 71 | 13.6, 13.5 | 470 |
| and hedge at 1.2 times | 68, 71 | 57, 56 | 62, 57 | 13.9, 14.0 | 152 |

The earlier hedge costs 3% more packets, and was chosen (as 1.25), since the tail is the main figure.

## What the calmer clients exposed

A hedge for every request of a node that reports itself was tried, to keep the reaction that hints had given. Overloaded nodes report themselves too:
overload seed 7 went from 42 to 452 hedges, and failed. Such a node therefore gets no new requests, and its outstanding ones wait for the usual hedge.

Without hedges, seeds 15 and 48 failed on the quiet writer's latency, 2.26 s. The cause was in admission. A node admitted 8 times its throughput for the target
latency, which on a 4 MB/s disk came to 11 MB. Capping that at one second of the load gave 2.17 s, because the target latency grows later. The headroom is now
160 ms of the load, and at least a factor of 2: 0.61 and 0.75 s.
