# Where a write's time goes, and what stalls it

This continues [tail-latency.md](tail-latency.md), which left a p99 of 0.57 of Valkey's, and a slow second in half of the runs that nobody had traced.
**Low** is `helmsgate-small` at 15,300 writes/s, and **high** at 76,600. Times are in ms, and a figure is of one run unless it says otherwise.

## Method

Six nodes had 2 CPUs each and the 40 clients 19, on an idle 32-vCPU AMD EPYC virtual machine. Every process stamped the steps of a quarter of the writes, each sync, and each batch with its thread's CPU time.
`perf` sampled the nodes' CPUs and recorded the stack of every context switch, and a script printed those within the longest batches. Variants ran for a whole run, or in turns of 0.2 s within one.
The tracer was not kept.

## The steps

Each cell is the mean of the price deliveries near the quantile. "Sync" is that of the second copy, until its loop has noticed it. The run at the high rate has the changes below except the descriptor table and the zeros.

| step | mostly | low p50 | low p99 | high p50 | high p99 | `edits.json` p50 | its p99 |
|---|---|---|---|---|---|---|---|
| The generator is late | Waits for a CPU | 0.07 | 0.15 | 0.10 | 0.36 | 0.14 | 0.42 |
| In the writer | Waits behind the key's last record | 0.03 | 0.43 | 0.16 | 0.72 | 0.19 | 0.65 |
| To the origin's append | Waits for its batch | 0.13 | 0.24 | 0.35 | 0.64 | 0.35 | 1.03 |
| To the voter's append | The same | 0.11 | 0.16 | 0.31 | 0.40 | 0.32 | 0.57 |
| Behind the previous sync | Disk | 0.19 | 0.32 | 0.44 | 0.85 | 0.28 | 0.90 |
| Sync | Disk | **0.44** | 0.57 | **0.84** | **1.36** | **0.57** | **1.36** |
| Until the source knows | Waits for its batch | 0.13 | 0.18 | 0.30 | 0.48 | 0.29 | 0.75 |
| Until that batch ends | Computes, for other writes | 0.06 | 0.08 | 0.18 | 0.30 | 0.18 | 0.45 |
| To the view | Sends, and waits for a wake-up | 0.29 | **0.93** | 0.34 | 0.69 | 0.35 | 0.89 |
| To the callback | Computes | 0.02 | 0.06 | 0.04 | 0.09 | 0.05 | 0.14 |
| **The quantile** | | **1.47** | **3.07** | **3.04** | **5.84** | **2.70** | **7.01** |
| The floor | | 1.05 | 1.8 | 1.5 | 2.4 | | |

The floor is that of [tail-latency.md](tail-latency.md): a program that only sends the same messages and syncs the same bytes, on a machine of this type in an earlier series. So the median is within 1.4 and 2.0 times the floor, and the p99 within 1.7 and 2.4.

| a node's loop | low | high | `edits.json` |
|---|---|---|---|
| Writes to sockets, % of the time | 39 | 42 | 43 |
| Reads them, computes and submits syncs | 33 | 51 | 51 |
| Is descheduled or blocked within a batch | 2 | 2 | 2 |
| Waits for an event | 26 | 5 | 4 |
| Batches; socket writes; syncs, each second | 7,300; 30,000; 2,100 | 3,300; 37,000; 1,100 | 3,100; 41,000; 1,600 |

A write's own computing takes about 0.1 ms (an estimate from the profiles). At the high rate, 42% of the median is the one disk, which serves six nodes in turn, and 37% is four loops that are busy with other writes.
The tail has no single cause: every step takes about twice its median.

## What gained

| change | how it was found | gain by itself |
|---|---|---|
| A server grows its descriptor table at its start | The slow second was one batch of 19 to 41 ms with no CPU time. Its thread slept in `expand_files`: a new connection was the first descriptor past a power of two, and Linux waits for an RCU grace period to double the table | Such batches were in 2 of 5 runs under `perf`, on up to 3 nodes. Before that, stalls of 13 to 40 ms in the same second of the run made up a quarter to all of the tail in 4 runs, and a p99 of 39 in one. Afterwards, the worst second of 12 runs at the high rate with under 5% of steal time had a p99 of 15.7, which was not traced, and the next 11.5 |
| Nodes number new clients, which take the voters of a range in turn | The trace had each node's share. With random sources, nodes took 8,000 to 16,000 writes/s, and their typical batches 0.30 to 1.17 ms. The clients of the busiest had a p99 of 10.0, and of the least busy 7.7 | p50 3.6 and 3.8 against 4.4, with 1 to 4% of steal time. In the quiet run, the batches were 0.40 to 0.53 ms. By computation, the busiest node serves 14.5 of 40 clients against 16.4. No gain at the low rate |
| The size of a range is summed from 1,024 pages | The status page's scan of every slot held the loop for about 2 ms, every 2 s | Not measured by itself. It also deleted the cache of those sizes |
| Zeros precede the log only for frames of up to 32 KiB, not 64 | Frames at the high rate have about 60 KiB, so every byte was written twice | A run without zeros and collections: p50 3.11 against 3.18, and 77 µs against 80. Its syncs were 0.07 ms slower, and the loops' four steps 0.15 faster |
| **In the benchmark, for every store:** no client runs on CPU 31 | The disk's one interrupt, and the kernel thread that issues each flush, run there | High: 3.18 / 6.37 against 3.39 / 7.29. Low: 1.57 / 3.28 against 1.62 / 11.4, in which one generator was late. Valkey's p99 was then lower than in any earlier series too |

The first stall happens only once for each size of the table, so a node that has run for a day has few. But a node that restarts, and then gets 10,000 connections, would meet eight.

A client gets its number from whichever node it asks first, and each node counts for itself. So the balance is not exact, and it decays as clients come and go. Moving clients by the nodes' counts would keep it, but is one more feedback loop, and each move costs 10 ms.

## What did not

| attempt | outcome |
|---|---|
| A process for each client, for every store | Worse for both, since 40 runtimes need more CPU time than the clients have: 229 µs a write, against 145 without the generator's 20. High: ringkv 3.9 / 8.2 against 3.2 / 6.4, and Valkey 7.6 / 16.1 against 6.2 / 11.1. Low: 1.8 / 3.7 against 1.6 / 3.3, and 4.2 / 6.4 against 3.1 / 4.6. The ratio would be 0.51 and 0.57, but only by slowing Valkey more. Not adopted |
| Five processes | 3.3 / 7.8, and Valkey 7.0 / 14.1 |
| No ticks, no cold reads, no large writes, or a tick that yields its CPU | At the low rate, p95 stayed within 2.21 to 2.29 and p99 within 2.9 to 3.5. So the earlier guess, that a tick delays the poller, was wrong. The last hop's tail is also there with a process for each client (0.81), which leaves the kernel's and the host's wake-ups |
| Output to clients at most every 0.4 or 0.8 ms | p50 3.54 and 4.01 against 3.71. The loop stayed 93 to 95% busy, since its neighbors' messages fill what the clients leave |
| No delivery gap and no client delay | 3.69 against 3.71: neither is active at this rate |
| A hot key's next record after 0.25 ms, not 1 | Prices were 0.19 ms slower than players at p50, against 0.23 and 0.29. Too little for up to twice the records of a key with thousands of watchers |
| Polling for 0.2 ms before a sleep, at the low rate | p50 1.36 against 1.46, and the same p95 |
| Two syncs in flight, at the low rate | 1.49 / 3.25 against 1.46 / 2.85 |
| Fewer threads for a collection: 2 Go processors during it, or 2 goroutines that hold processors | On a busy machine with a forced collection each second, batches and gaps of over 3 ms took 145 and 91 ms of a run, or 146 and 128, against 298 and 847 (the last with 28% of steal time). Stalls of 5 to 11 ms remained. A node collects every 7.5 s, so that is about 0.1 ms of p99 (an estimate), for a node that must start its collections itself |

The generator of `edits.json` had run 4 ms late at p99, and without CPU 31 it is 1.6. That figure covers all classes, also inventories, which take long to build and which no client watches. Prices are 0.4 ms late in their tail, and players 1.1.

## The comparison

`bench/compare.sh` on the idle machine. A cell has each run's p50 / p99, and then their server CPU in µs. A star marks over 3% of steal time. No run had a violation or a failed write.

These series ran at `8d8ccb4a`, which still had the client delay:

| series | ringkv | 0.4 | Valkey |
|---|---|---|---|
| Shared CPUs, low | 2.32 / 6.37\*, 1.70 / 4.61, 1.70 / 4.61; 295, 304, 311 | 2.13 / 5.44\*, 2.06 / 5.47, 1.87 / 4.32; 285, 293, 285 | 1 primary: 3.87 / 6.53, 3.63 / 6.11, 3.44 / 5.34; 164, 165, 160 |
| Shared CPUs, high | 3.52 / 9.41, 3.71 / 7.90\*, 3.33 / 8.26; 76, 77, 77 | 6.53 / 12.0, 6.78 / 12.9, 6.37 / 11.7; 53, 54, 51 | 3 primaries: 8.13 / 16.1, 8.70 / 16.2, 9.02 / 16.2\*; 87, 87, 86 |
| TLS, high | 3.41 / 7.58, 3.62 / 7.04, 4.00 / 7.90; 78, 79, 79 | 6.27 / 11.7, 6.30 / 12.0, 6.59 / 12.4; 56, 58, 60 | |
| Its largest node, MB; idle afterwards, % of a core, in steps of 0.5 | 302, 298, 304; 2, 1.5, 1.5 | 295, 299, 299; 1.5, 1.5, 2.5 | |
| Polled once in 33 ms, low | 44 / 68, 38 / 67, 40 / 68; 156, 163, 165. Library and runtime: 135, 139, 132 | | |

The final series ran at `5c4fe981`, three rounds on one machine and two on another. Its headline runs are in [`bench/results/headline.txt`](../../bench/results/headline.txt), without the nodes' own histograms. The host took up to 28% of the first round's time.

| series | ringkv | 0.4 | Valkey, 2 primaries |
|---|---|---|---|
| `edits.json`, high | 5.66 / 16.64\*, 2.67 / 5.76, 2.98 / 6.91, 3.55 / 8.51\*; 72, 80, 79, 78 | 6.62 / 12.03; 53 | 13.70 / 40.70\*, 6.05 / 11.39, 6.66 / 12.03, 6.88 / 19.45; 66, 72, 72, 72 |
| Three cores, 92,000 writes/s | 12 / 469, 6.1 / 32, 5.2 / 17; 32, 32, 31 | | |
| Three cores, 100,000 | 11 / 74\*, 6.7 / 37, 160 / 967; 30, 30, 28 | | |

Valkey's other layouts, over all series. `primaries` counts those on each 3 nodes, so the cluster has twice as many.

| primaries | low | high |
|---|---|---|
| 2 | 3.8 / 6.8, 3.9 / 6.3; 214, 219 | The best |
| 3 | | 7.3 / 12.9, 10.1 / 31\*, 10.7 / 21\*, 14.3 / 29\*, 7.4 / 14.8, 8.3 / 14.9\*; 72 to 81 |
| 6 | | 10.4 / 18.9, 11.7 / 30.6; 94, 96 |

## What stands in the way

| aim | result | the obstacle, and the measurement that shows it |
|---|---|---|
| Half of Valkey's p99, low | 3.3 against 5.4 ms: **0.62**. The median is 0.48 | Valkey's p99 is a sixth lower than in the last series, probably for the free CPU, so half of it is within 1.5 times the floor. [The steps](#the-steps) give 0.9 ms of the tail to the disk and 0.9 to the clients' wake-up, which every store pays. No variant moved either |
| The same, high | 6.4 against 12.5 ms: **0.51**. The median is 0.48 | The disk takes 2.2 ms of the tail, and four busy loops 1.8. A loop spends 42% of its time in socket writes, and fewer of those only let it run more batches. The longest stalls that remain are collections: 8 to 12 ms, in which the collector's three threads share 2 CPUs with the loop |
| No more CPU time than Valkey, high | 78 against 73 µs | A loop that never waits is 95% busy at this rate whatever a write costs, and the same write costs 30 µs in long batches. Only a wait lowers that, and [every wait](tail-latency.md#the-batch-interval) cost more latency than it saved CPU time. 0.4 is that choice: 50 µs, at twice the latency |
| A third with `edits.json` | 6.3 against 12.0 ms: **0.53**. The median is 0.42 | Deltas take 0.4 ms off the disk's steps at p50, and nothing off the loops', whose cost is messages and not bytes. A third of Valkey's p99 is 1.6 times the floor |
| 100,000 writes/s on 3 cores | One run of three | The burst needs 110,000 writes/s, and 28 µs a write give 107,000. So every run queues for some tens of ms, and one stall then starts [an overload](cpu-per-write.md) |
| 138,000 with `edits.json` | Not run again | It needs under 20 µs a write. A write costs [28 to 30](cpu-per-write.md#at-the-limit) with either workload, mostly in cache misses for each record |
| 60 µs in a polled client | 132 to 139 | [The workload's blocking reads](tick-mode.md#results) cost 58 µs, and the rest is spread thinly. This is more than the 104 to 125 of the last series, on another machine, and was not traced |

**The next step is the admission target.** With 6 ms in place of 20, three cores at 100,000 writes/s had a p99 of 41 and 66, against 169 and 238, and 46 and 1,450 with random sources. That was before the descriptor table's fix.
With [the earlier pairs](cpu-per-write.md#a-lower-admission-target), it won 6 of 7. It is not adopted, because it also makes any stall of 8 ms cut the limit, and its effect on failures at peak was not measured.
The windows would also need a term for each client's round trip.

## Three cores, side by side

At `b5feec72`, three rounds of the series `cores` on the idle machine, with no failed write or violation. A cell has the visible p99 in ms, and the steal time if it was over 3%.

| store, offered writes/s | p99 of each run | server µs for a write |
|---|---|---|
| Valkey, 46,000 | 36 (5%), 25, 24 | 54 |
| 0.4, 84,000 | 161 (7%), 33, 37 | 29 |
| 0.5, 92,000 | 93, 117, 24 | 32 |
| 0.5, 100,000 | 29, 42, 72 | 30 |
| 0.5 with `edits.json`, 100,000 | 778, 680, 922 | 29 |

The lower load had the worse median, so these p99s depend on single stalls, and 100,000 writes/s under 50 ms is not dependable. `edits.json` costs no more for a write, and why its tail is longer was not traced.
