# Batching by utilization

This replaces the cycles of [cycles.md](cycles.md), and the interval for a slow network of [pacing.md](pacing.md). The cycles were last in `06ac14c5`.

## Problem

At 76,600 writes/s a write waited for four cycles of 2 ms, which was two thirds of its median latency, although each loop slept for a third of the time.
Three rules set the wait: the rate of records, a feedback from the clients' round trips, and `--batch-interval`. The first was tuned for one machine's speed.

A program that only sends the same messages and syncs the same bytes has a p50 / p99 of 1.05 / 1.8 ms at 15,300 writes/s, and 1.5 / 2.4 ms at 76,600.

## The rule

A loop reads its clients once in each batch interval, and adjusts that interval, from 0 to 3 ms, so that it is busy for 85% of the time. Neighbors, the disk and all output are served at once.

## Options

`helmsgate-small --data-share 0.01` at 76,600 writes/s, six nodes with 2 CPUs each, on an idle 32-vCPU machine. Two runs of 4 s each, before the [generator's fix](../measurements/last-hop.md):

| | visible p50 / p99, ms | server CPU, µs |
|---|---|---|
| Cycles | 7.6 / 20.2; 6.8 / 14.2 | 58; 50 |
| No wait at all | 4.4 / 12.1; 3.9 / 10.9 | 81; 81 |
| Output to clients waits as long as its last write took | 3.7 / 11.1; 4.1 / 13.4 | 82; 81 |
| 2.5 times as long | 4.1 / 13.8; 3.8 / 10.7 | 80; 80 |
| The same as the third, in slices of 80 µs | 4.7 / 14.3; 5.0 / 17.4 | 81; 81 |

I expected held output to save CPU, since writes to clients are the largest item. It halved them in the last row, and saved nothing: a loop that may work spends what it gains on smaller batches elsewhere.
Only fewer batches of requests save time, because each causes proposals, syncs, votes and deliveries.

The next series switched the rule every 0.5 s within one run, so that all rules saw the same noise. It had 3 nodes and 38,000 writes/s on a busy machine. Times are from a price's send to a view.

| | p50 / p95, ms | CPU, % of a core |
|---|---|---|
| Cycles | 4.9 / 7.4 | 44 |
| No wait at all | 1.0 / 2.3 | 87 |
| The whole loop sleeps off its time above 70% | 1.2 / 3.8 | 74 |
| Only clients' requests wait for that time | 1.2 / 3.2 | 77 |
| Output every 1.2 ms | 1.7 / 3.0 | 88 |
| **Requests every 1.2 ms** | 1.7 / 3.2 | 67 |
| Both | 2.2 / 3.3 | 57 |

A sleep that pays for the last batches follows each slow one, and so adds to the tail. An interval that follows the mean does not. Holding the output too is one more mechanism for the same price in latency, so it went.

### The target

| target | 15,300 writes/s: mean interval; p50 / p99, ms | 76,600 writes/s |
|---|---|---|
| 65% | 1.1 ms | |
| 72% (`31825875`) | 0.5 ms; 1.8 / 6.2 | 2.8 ms; 5.1 / 11.3 and 5.2 / 13.8, for 69 µs |
| 80% | 0.1 ms | |
| **85%** | [below](#against-04-and-valkey) | |

A loop is already 71% busy at the lower rate, and still 79% at the higher one with an interval of 2.8 ms. So no target both leaves the first alone and gets the second down to Valkey's CPU time, 69 to 73 µs. Latency is the main job.

## What it costs

- CPU under load: a node fills most of a core long before its capacity. Idle nodes, memory and TLS are not affected by the rule, and TLS was not measured with it.
- On a slow network the old interval had saved a tenth of the packets, with the same p99 ([pacing.md](pacing.md#the-second-rule)). That was not measured again.
- Any work that saturates a loop, such as a copy or plain reads, now makes its clients wait for up to 3 ms.

## Overload

`ringkv-overload -factor 3 -spike 3s` on three one-core nodes of a busy machine, two alternating runs. The simulator's 32 overload seeds pass, but it has no real loop.

| | cycles | utilization |
|---|---|---|
| Capacity, records/s | 301,000; 220,000 | 327,000; 279,000 |
| Saved in the spike | 261,000; 224,000 | 265,000; 219,000 |
| A quiet writer in the spike, p50 / longest, ms | 47 / 143; 49 / 94 | 44 / 99; 53 / 118 |
| Its p50 at a quarter of the capacity | 6.0; 6.6 | 0.9; 1.1 |

With `-factor 10 -bytes 300` the spike saved 97,000 and 118,000 against 91,000 and 76,000. No write waited in a client there, so the generator was probably the limit.

## What limits the tail

In the slowest 1% of deliveries at 76,600 writes/s, the two syncs take 3 to 5 ms, which is the largest step. Six nodes share one virtual disk, and write 560 MB/s to it. With the data in a tmpfs, the p99 was 8.1 ms instead of 13.8 (target 72%, one run each).

| in flight at any node, in the middle of a sync; two runs | median syncs | slowest 2% |
|---|---|---|
| A write of the cleaner | 2%; 23% | 64%; 76% |
| A read on a worker, mostly the cleaner's | 1%; 18% | 55%; 82% |
| Zeros, a footer or a checkpoint | 12%; 14% | 50%; 39% |
| A batch of the node's own loop of over 1.5 ms | 2%; 0% | 11%; 4% |

A slow disk lengthens all of these, so the table does not prove a cause. Two syncs in flight, no zeros, and reads that skip gaps of 128 or 512 KiB instead of 16 showed no gain beyond the noise. The longer reads saved 2 to 4% of the CPU time, and had the worse tail.

## A saturated core

The profile of three one-core nodes is flat: socket writes 14%, reads 5%, the store 9%, the cleaner about 9% with its threads, the feed 10%, the codec 6%, preemptions and context switches 6%, the check of S2 blocks 2.8%, checkpoints 2.5%.

| change | gain by itself |
|---|---|
| The check of an S2 block loads each element once | 0.37 against 0.72 µs for 3,200 bytes, so 1.4% of a node (computed) |
| Fewer copies of a key's state; no scan for added values in a saved mark | `BenchmarkVoterWrites`: 1.31, 1.32, 1.21, 1.43 µs against 1.45, 1.36, 1.27, 1.36, which is within the noise |
| A smaller `record.Header` | Not built. 0.4 takes 1.08 to 1.13 µs in that benchmark, so the whole store has lost 0.6 µs for a write's three replicas: 1% at 76,600 writes/s, and 2% at saturation |

So the header explains at most a third of the 4% that [0.5 had added](../measurements/cost-of-contracts.md). The faster cleaner is the next suspect, and was not timed by itself.

## Against 0.4 and Valkey

`helmsgate-small --data-share 0.01 --duration 5 --warmup 1 --no-faults`, each server on 2 CPUs of its own, three alternating rounds on an idle 32-vCPU machine, all with the generator's fix.
Each cell has every run's visible p50 / p99 in ms, and then their server CPU for a write in µs. A star marks 10 to 12% of steal time. No run had a violation or a failed write.

| writes/s | `0803e20e`'s node | `0b590d3` | Valkey, with 1 and 2 primaries |
|---|---|---|---|
| 15,300 | 1.8 / 6.1, 1.8 / 4.4, 1.7 / 4.5; 320, 327, 318 | 1.8 / 3.5, 2.0 / 6.7, 1.8 / 4.5; 292, 311, 299 | 4.0 / 7.3, 3.6 / 6.9, 3.4 / 7.0; 168, 164, 160 |
| 76,600 | 4.5 / 10.8, 4.9 / 10.8, 4.1 / 8.8; 73, 75, 74 | 6.4 / 12.2, 7.3 / 13.7, 6.5 / 12.2; 51, 60, 50 | 10.8 / 23.4*, 7.6 / 13.9, 7.0 / 13.1; 75, 75, 73 |
| The same with the cleaner's former bursts | 7.6 / 26.9*, 4.8 / 12.1, 4.2 / 10.6; 73, 75, 74 | | |
| `peak-kill`, 50,000, one run: p99 in the fault; outside it; CPU | 17.8; 29.8; 107 | 15.4; 27.8; 91 | |
| 3 nodes of one core, 92,000, one run: p99; CPU | 2,802; 32 | 1,278; 30 | |
| The same, 100,000 | 1,012; 28 | | |
| The same, `edits.json`, 138,000 | 3,097; 20, saving 135,000 | | |

The cleaner used to start all eight steps at 70 MB of excess garbage. It now takes up to 128 MiB for each step while the disk has ample space, which gained 1.3 and 1.8 ms in the two quiet pairs. It may leave up to 1 GiB more garbage there.

**The aims are missed.** The p99 is 0.64 and 0.78 of Valkey's in the median runs, not half, and three cores do not hold 100,000 writes/s. The CPU time at 76,600 writes/s equals Valkey's, and is 45% above that of 0.4.
At 15,300 writes/s nothing improved, and a write costs 7% more than in 0.4. Half of the remaining tail is the shared disk. Shared CPUs were not measured.
