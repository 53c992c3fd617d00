# Cycles, and what a write still costs

This replaces the three rules and the sender threads of [batching.md](batching.md), both last in `64074c6`.

## Problem

A loop that serves each event at once spends any speed that it gains on smaller batches: prototypes that made a write cheaper raised the number of commits by 14 to 32%. Only clients were paced,
so each neighbor's message still caused a wake-up, a commit and further messages. And a loop with long batches had so few waits that it counted as idle, which turned io_uring off.

## The shape of a cycle

`helmsgate-small --data-share 0.01` at 76,600 writes/s, 6 nodes on an idle 32-vCPU machine, runs of 4 or 5 s. Each cell lists every run with at most 3% of steal time.
The machines differed between the two series, and the second has the client's pipelining of a hot key.

| first series: cycle, clients read, clients written, ms | server CPU, µs | visible p50, ms | p99 |
|---|---|---|---|
| No cycle, 4, 2 | 57.9, 56.1 | 7.3, 6.8 | 21, 17 |
| 2, 4, 4 | 49.0, 46.2 | 11.5, 10.8 | 26, 24 |
| 1, 4, 2 | 55.0, 51.5 | 8.3, 7.8 | 19, 18 |
| 1, 3, 3 | 50.7, 54.8 | 8.1, 8.9 | 19, 20 |
| 1, 2, 2 | 59.7, 57.0 | 7.4, 6.9 | 26, 17 |
| 2, 2, 2 | 55.8, 53.2 | 8.0, 7.5 | 19, 17 |

| second series: cycle, clients served, ms | a finished commit ends the sleep | server CPU, µs | visible p50, ms | p99 |
|---|---|---|---|---|
| 2, 4 (`e050111`) | no | 51.0, 46.6 | 12.7, 12.1 | 26, 21 |
| 1, 3 | no | 48.9 | 8.4 | 15 |
| 2, 4 | yes | 49.2, 46.3 | 10.8, 10.5 | 20, 20 |
| 1.5, 3 | yes | 51.7, 52.4 | 8.8, 8.9 | 17, 17 |
| 4, 4 | yes | 46.0 | 11.8 | 21 |
| **2, 2** | **yes** | 50.4 | 6.3 | 12 |

I first took the cheapest row, and its median was worse than that of `64074c6`. A commit starts at the end of a batch, so it often missed the next cycle too. Handling it at once cost nothing
that I could measure, probably because io_uring wakes the thread for its completion anyway. No shape reached 42 µs. Latency is the main job, so the last row stayed; it is also the simplest.
Users who prefer CPU time have `--batch-interval`. The cycle grows with the rate to 3 ms, and a saturated loop lengthens it further by not sleeping.

One rule remains for the load: the rate of records. The rule for saturation is gone, because a saturated loop batches by itself. A loop in cycles arms no system timer, which had taken 2.2% of its time.

## What a write costs now

`perf` at 76,600 writes/s on 6 nodes: socket writes 19%, reads 8%, the store and index 13%, page faults 6%, context switches 6%, the codec 6%, the feed 6%, disk submission 4%, allocation and collection 4%.
On 3 nodes with one core each, at the same rate, a write costs 29 µs: most of the difference is socket writes to sleeping clients, and their wake-ups.

| attempt | outcome |
|---|---|
| Queues that keep their capacity, a prefetch at the origin, saved records counted in batches | 29.0 against 32.5 µs on 3 cores; 46.6 against 46.4 on 6 nodes (one quiet pair each) |
| A cheaper clock for 7 of the 11 readings of a write | Not measured by itself; the clock was 1.9% of the profile |
| A thread that touches the heap's huge pages before the loop does | Worse in every pair: a price p99 of 4.0 and 4.6 ms against 2.8 and 3.4, and 36 against 25 ms on 3 cores. Removed |
| No huge pages, at 15,300 writes/s | No difference: a price p99 of 2.7 and 3.1 ms against 2.7 and 3.8 |
| One vote for a run, and fixed-width proposals | Not built. Votes and all varints together are about 4% of the profile, and both need a second encoding of `Exchange` for as long as version 2 lives |
| One index update for a record | Not built. A pending record must be visible to phase 1, pulls and checkpoints, so keeping it out of the index changes recovery and the disk format. An incorrect prototype bounded this and the row above at 12% together |

## Against `64074c6` and Valkey

Commit `0681b4c`, `helmsgate-small --data-share 0.01 --duration 5 --warmup 1 --no-faults`, three alternating rounds on an idle 32-vCPU machine. Each commit has its own client. Latencies are in ms and
leave out `world/`. A star marks over 3% of steal time. No run had a wrong answer or a failed write.

| run | figure | ringkv | `64074c6` | Valkey (primaries on each 3 nodes) |
|---|---|---|---|---|
| 15,300 writes/s, shared CPUs | p99 | 8.0, 6.1, 11.2* | 7.0, 7.7, 6.1 | (1) 9.2, 6.8, 10.2* |
| | CPU, µs | 305, 289, 263* | 305, 290, 285 | 202, 176, 200* |
| The same, 2 CPUs each | p99 | 5.1, 3.1, 3.5 | 4.2, 3.2, 4.3 | (1) 7.3, 5.3, 6.4 |
| | price p99 | 3.7, 2.9, 3.5 | 3.7, 2.9, 4.0 | 7.1, 4.9, 6.2 |
| 76,600 writes/s, shared CPUs | p99 | 21*, 12.7, 24* | 25, 19, 24 | (1) 64; (2) 40, 13.6, 48*; (3) 16.6 |
| | CPU, µs | 59*, 52, 56* | 67, 62, 63 | (1) 57; (2) 98, 79, 93*; (3) 90 |
| The same, 2 CPUs each | p99; CPU | 14.1; 52 | 23; 62 | (2) 16.1; 72 |
| The same, shared, TLS | p99; CPU | 19; 62 | 32; 71 | |
| 3 nodes of one core, 54,000 offered | p99 | | 42, 47, 96 | (1) 121, 91, 49.7; (2) 77 |
| 65,000 | p99 | | 1,475, 39, 43 | (1) 379, 218, 143 |
| 84,000 | p99 | 37, 31, 1,344* | 1,036, saving 76,000 at 38 µs | |
| | CPU, µs | 29, 28, 31* | | |
| 92,000 | p99 | 4,555, 440, 42 | | |
| | CPU, µs | 32, 30, 27 | | |
| 115,000 | p99 | 733, saving 113,000 at 25 µs | | |
| 6 cores, 115,000: 3 nodes; 6 nodes | p99 | 76; 315* | | |
| `incompressible.json`, 3 nodes, 15,300 writes/s | p99; CPU | 6.6; 177 | 7.5; 198 | |
| Largest node at 76,600 | MiB | 383 to 393 | 729 to 736 | 409 to 466 |
| Idle after a load | % of a core | 0.6 | 0.6 | |

The aim was twice the writes of `64074c6` on a core. It is 1.3 times at a p99 under 50 ms, and 1.5 times at saturation. That commit did far better here than the 23,000 writes/s of the machine on which the aim was set.
Past saturation a write got cheaper with 115,000 offered, where saved writes include those that the clients coalesced, but up to 16% dearer in the two runs that fell behind at 92,000. Two nodes on each pair of cores
showed no gain in their one run, which lost 29% of its CPU time to the host.

### A failure at the peak

`variants/peak-kill.json --duration 6` kills the hottest key's node. Commit `cd3089a`, shared CPUs, three alternating rounds, no wrong answer or failed write.

| writes/s | figure | ringkv | `64074c6` |
|---|---|---|---|
| 17,000 | p99 during the fault | 8, 8, 7 | 9, 8, 7 |
| | p99 outside it | 9.7, 8.4, 8.8 | 8.5, 7.4, 8.2 |
| | CPU, µs | 267, 266, 271 | 286, 281, 281 |
| 50,000 | p99 during the fault | 10, 9, 14 | 16, 17, 17 |
| | p99 outside it | 21, 27, 49 | 25, 39, 20 |
| | CPU, µs | 89, 88, 87 | 85, 83, 84 |

So the p99 outside the fault is about 1 ms higher at the lower rate, and a write costs 5% more at the higher one. An earlier pair at 50,000 had fault p99s of 897 and 1,262 ms: a probe
beside ringkv's run saw the machine stall for 2.9 s, and `64074c6` saved only 42,000 writes/s.

## The stall of 54 ms

One earlier run had a p99 of 54 ms inside the nodes' save. That takes a stall of at least two nodes, so I looked for a shared resource. Beside these runs, one probe made a durable 4 KiB write
every 25 ms, another slept, and a third counted the kernel's compaction stalls. There was no compaction. The disk stalled for 25 to 239 ms at the end of most runs, when the benchmark deletes its data
on a file system mounted with `discard`. Another job's deletion on the one virtual disk is therefore the probable cause. No run at 15,300 writes/s stalled during its load, so it is not proven.
