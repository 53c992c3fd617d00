# A comparison on separate machines

## Problem

The rebuilt data path had been compared with Valkey on one machine only, and at 60 machines with nothing. A run of 60 storage and 80 load machines
costs too much for development. Machines have 4 vCPUs, those of the market's writers 8, and their traffic passes through user-space tunnels.
Some lose 1 to 2 cores to their hosts, so one run's p99 varies by a factor of 2. Figures are visible p50 / p99 of the worst class in ms, from one run of 10 to 12 s each.

## A smaller cluster with the same effects

We expected the scaling rule at 18 storage and 24 load machines to show what 60 show. It does not, because it keeps a node's writes but not its number of clients.

| `64074c6` | visible | highest lag, healthy | worst second of a paused node's keys | packets for each write |
|---|---|---|---|---|
| 60 nodes, 400 clients | 31 / 112 to 123 | 2.3 s | 2,435 | 12.9 |
| `steady.json --storage-nodes 18`: 120 clients | 16 / 52 | 0.3 s | 117 | 10.7 |
| **`steady-18.json`**: 400 clients, each with 3/10 of the traffic | 20 / 72; 22 / 73 | 0.8 s; 1.4 s | 558 | 13.2; 12.8 |

## Driving Valkey

On one machine, one monitor polls every server and Sentinel each 20 ms for all clients. Eighty load processes doing so would send each Sentinel over a million commands
a second. They subscribe to the Sentinels' events instead, as Sentinel clients do, and ask only about the shard that an event names. A replica that most Sentinels report as down loses its subscribers.

| 18 nodes | disk | clients | visible | packets for each write |
|---|---|---|---|---|
| 1 primary on each 3 nodes | loop device | 120 | 30 / 75 | 6.3 |
| The same with 2 I/O threads | | | 19 / 9,830 | 6.6 |
| 2 primaries | | | 24 / 173 | 8.8 |
| 3 primaries | | | 22 / 59; 18 / 103 | 10.4; 11.0 |
| The same with one connection for each writer and shard | | | 27 / 243 | 10.0 |
| 3 primaries | | 400 | 31 / 170 | 14.7 |
| 1 primary | the machine's own | 400 | 17 / 109 | 12.3 |
| 2 primaries | | | 18 / 121 | 14.9 |
| **3 primaries** | | | 21 / 79 | 16.4 |

Valkey's loop waits for each fsync, so a loop device costs it much more than it costs ringkv (20 / 72 against 22 / 73). The comparison therefore uses the machine's own disk for both.

In the run with I/O threads, one overloaded primary missed Sentinel's 500 ms. The failover lost 2,648 confirmed writes, counted once for each process that read the key. Runs without
a fault therefore give the Sentinels 5 s, and runs with faults 500 ms: each is Valkey's better case.

## The quorum check

With one voter dead and its neighbor paused, the benchmark reported 2,463 writes as saved without a quorum. It compared every write with the first placement, but a spare node had
become a voter after 2.3 s. Until then the range's writes waited, as they must.

| option | outcome |
|---|---|
| Skip the check when a cluster has a spare node | Rejected: that is every cluster of over 3 nodes |
| Count any running node that was ever a replica | Rejected: it would excuse the whole fault |
| **Sample the voters every 200 ms while two nodes are stopped** | A write may count a node that the samples around it name as a voter. Learners no longer count, and the check also runs with joins, leaves and replacements. It cannot see a write that one disk confirmed in the last 200 ms before a promotion |

## 60 machines

[The second comparison](#the-second-comparison) replaces these figures.

`steady.json --data-share 0.001` on 60 storage and 67 load machines, in this order, with 4 s of warmup and 15 s measured. "New" is `2c93b41`, and "old" `64074c6`; both used the new benchmark.
No write failed and no run had a violation. The clock error was at most 16 ms. Packets are those that all machines sent. Pairs are p50 / p99 in ms.

| store | visible | p99 of the median second | save | highest lag | packets for each write | server CPU, µs | plain TCP round trip |
|---|---|---|---|---|---|---|---|
| New | 25 / 90 | 78 | 15 / 84 | 430 | 8.9 | 219 | 4.3 / 40 |
| Old | 25 / 129 | 96 | 23 / 93 | 1,308 | 13.1 | 222 | 7.4 / 37 |
| Valkey, 3 primaries | 36 / 256 | 260 | 34 / 258 | | 15.5 | 319 | 12 / 57 |
| Valkey, 1 primary | 24 / 999 | 537 | 21 / 668 | | 11.7 | 195 | 7.4 / 33 |
| New, then faults | 23 / 59 | 55 | 14 / 52 | 294 | 8.9 | 215 | 4.0 / 20 |
| Old, then faults | 31 / 137 | 126 | 24 / 126 | 2,729 | 13.0 | 223 | 7.6 / 39 |
| Valkey, 3 primaries, then faults | 34 / 8,192 | 6,095 | 32 / 6,324 | | 15.7 | 316 | 11 / 43 |
| New | 20 / 60 | 54 | 12 / 58 | 497 | 9.4 | 213 | 3.4 / 20 |
| Old | 24 / 126 | 112 | 22 / 117 | 1,607 | 13.2 | 221 | 6.9 / 34 |
| Valkey, 3 primaries | 34 / 6,750 | 6,390 | 33 / 6,193 | | 15.6 | 315 | 11 / 50 |
| New, with another seed and shape, 10 s | 27 / 78 | 68 | 16 / 71 | 459 | 9.8 | 247 | 4.3 / 25 |

The last row has a 10 Hz tick and 138,000 writes/s, with larger and more skewed player values, flatter prices and hotter guilds. Nothing else ran that shape.

In Valkey's two slow runs, one or two groups fell behind by seconds, with no failover. Each had a machine that lost 0.5 to 1.2 cores to its host; the worst storage machine of a run of the new ringkv lost 1.1 to 1.4.
A Valkey client cannot avoid a slow primary, and the driver keeps a subscriber on its replica until the Sentinels report that as down. A driver that left slow replicas might do better, and so might 2 primaries,
which we did not run at this size. One primary has the better median and uses less CPU than ringkv. Valkey's best run is therefore the fair one to compare with.

Each fault hit another node for 5 s, and was followed by 4 s of recovery. Figures are the visible p99 of that node's keys in their worst second: during the fault / after it (and before all faults).

| | pause | kill | kill with all its packets dropped | highest lag |
|---|---|---|---|---|
| New | 70 / 59 (54) | 70 / 83 (64) | 117 / 99 (54) | 348 |
| Old | 2,048 / 11,585 (181) | 166 / 235 (197) | 3,158 / 128 (117) | 3,437 |
| Valkey, Sentinels with 500 ms | 6,317 / 2,896 (181) | 4,467 / 1,328 (362) | 4,871 / 724 (117) | |

The last fault looks like a power loss to the other machines, but keeps unsynced writes. Valkey's Sentinels announced each new primary after about 3 s; the rest is probably the backlog and the subscribers' reload.

| target | result |
|---|---|
| Half of the old p99, and of Valkey's | Met by the medians, 60 against 129, and against Valkey's best run. The first pair of runs gave 0.7 |
| A failed node's keys within 2 times their healthy figure | Met for the pause and the kill; 2.2 times for the silent kill |
| Lag under 1 s | Met. A slow or lossy node was not run at this size |
| 8 packets for each write | Missed: 8.9 to 9.4 |

In the run with the other shape, a node was killed and came back with an empty disk after 1 s. Its keys had a p99 of 861 ms in two seconds, and we did not find why. It copied 320 MB
in 5 s under the load, from up to three sources, and the cluster was healthy 8 s after the kill.

An idle node used 1.5% of a core and 35 MB. Its machine sent 220 packets a second, and it sent 2.6 KB/s. With 67 idle clients it used 2% and 43 MB.
Such a client, with a writer and 2,000 watched keys, used 4% of a core and 54 MB, the benchmark included, and sent 211 packets a second. Each was measured over 4 s. The figures at 1,000 nodes are [missing](full-size.md#1000-machines).

## The second comparison

After [failover.md](../decisions/failover.md) and [the second pacing rule](../decisions/pacing.md#the-second-rule), on 60 storage and 67 load machines, in this order, with 4 s of warmup and 10 to 12 healthy seconds.
"New" is `5243b34` and "old" `64074c6`. Packets are those of the storage machines' connections, in both directions. The clock error was 8 to 21 ms. No write failed. Pairs are p50 / p99 in ms.

| store | visible | p99 of the median second | save | highest healthy lag | packets for each write | server CPU, µs | plain TCP round trip |
|---|---|---|---|---|---|---|---|
| New | 22 / 46 | 44 | 10 / 37 | 159 | 8.16 | 209 | 5.2 / 28 |
| Old | 23 / 82 | 79 | 21 / 83 | 1,813 | 13.2 | 224 | 18 / 83 |
| New, then faults | 25 / 70 | 62 | 13 / 56 | 325 | 8.14 | 216 | 5.6 / 30 |
| Valkey, 3 primaries | 46 / 4,358 | 4,850 | 41 / 4,358 | | 15.5 | 307 | 14 / 58 |
| New with a trace, 5 s, then four kills | 27 / 58 | 52 | 14 / 51 | 230 | 8.20 | 223 | 4.8 / 27 |
| Old, then faults | 28 / 134 | 107 | 24 / 106 | 1,135 | 12.8 | 234 | 7.8 / 47 |
| Valkey, 3 primaries, then faults | 44 / 277 | 251 | 38 / 248 | | 15.4 | 343 | 15 / 61 |
| New | 22 / 46 | 42 | 10 / 35 | 186 | 8.06 | 214 | 6.8 / 27 |
| Old | 19 / 63 | 61 | 17 / 61 | 965 | 13.6 | 220 | 13 / 38 |
| Valkey, 2 primaries | 34 / 108 | 106 | 29 / 101 | | 15.0 | 266 | 9.4 / 34 |
| New, another seed and shape | 21 / 40 | 39 | 10 / 29 | 215 | 8.49 | 222 | 13 / 37 |
| Valkey, 2 primaries | 29 / 123 | 106 | 29 / 129 | | 15.1 | 256 | 15 / 45 |
| Old, that seed and shape | 25 / 81 | 79 | 20 / 71 | 496 | 15.8 | 237 | 25 / 68 |

The other shape has a 5 Hz tick and 140,000 writes/s, with larger and more skewed player values, and more and hotter writes of prices and guilds. A node returned there with an empty disk after 1 s, and its keys had 49 ms against 45.

Each fault hit another node for about 6 s, and was followed by 4 s of recovery. Figures are the visible p99 of that node's keys in their worst second: during the fault / after it (and before all faults).
The power loss dropped the machine's packets and its unsynced writes.

| | pause | kill | 10% loss | 80 ms of delay | disk at 50 operations/s | power loss | highest lag |
|---|---|---|---|---|---|---|---|
| New | 128 / 91 (108) | **332** / 76 (117) | 76 / 54 (117) | 152 / 70 (108) | 91 / 54 (128) | 108 / 108 (108) | 518 |
| Old | 939 / 91 (99) | 235 / 128 (215) | 332 / 83 (117) | 279 / 70 (108) | 431 / 91 (91) | 3,756 / 939 (152) | 4,877 |
| Valkey, Sentinels with 500 ms | 27,554 / 25,268 (4,871) | 2,048 / 181 (99) | 431 / 128 (140) | 332 / 166 (128) | 5,312 / 512 (91) | 5,312 / 2,435 (235) | |

The traced run's kills, of 2 s each, gave 59 / 64 (54), 108 / 117 (99), 70 / 117 (99) and 140 / 91 (108).

**Valkey's driver** now times heartbeats through every replica, and a client leaves one that lags. That did not prevent the slow run: one group fell 6 s behind from the first second, while one of its machines lost
a core to its host, probably under a primary. **Two primaries were the better layout**, against what 18 nodes had suggested, but there was no budget left to run them with faults. In the run with faults, the paused node's
group was already seconds behind, so 27,554 ms overstates a pause. That run also had 684 lost writes, 7,743 missing keys and 20 revived ones, counted once for each process that saw them; I did not find which fault caused them.
A first attempt never started, since the heartbeats kept the replication offsets from being equal.

| target | result |
|---|---|
| Half of the old p99 | **Missed narrowly:** 0.56, 0.52 and 0.72 for the three pairs, and 0.50 with the other shape |
| Half of Valkey's | Met by the median, 46 against its best 108. The run with 70 was not |
| A failed node's keys within 2 times their worst healthy second | Met in 10 of 11 faults; one kill had 2.8 times. The healthy seconds of that run were noisy: against a quiet run's 46 ms, its pause, delay and power loss had 2.3 to 3.3 times |
| Lag under 1 s | Met: at most 518 ms |
| 8 packets for each write | **Missed:** 8.1 to 8.2 |

In the trace, the last stage, from the source to the view, took 14 of the median's 24 ms and 29 ms at its p99, of which the gap is up to 17. So the two missed targets pull against each other on this network.
