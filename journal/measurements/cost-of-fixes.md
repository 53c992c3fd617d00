# What the fixes since `544aa63` cost

`helmsgate-small --data-share 0.01 --duration 10 --no-faults` ran on one idle 32-vCPU AMD EPYC virtual machine, alternately at `544aa63` and a later commit. Every run exited with 0.
There was no warm-up.

| load factor | figure | `544aa63` | `18191a2` |
|---|---|---|---|
| 1 | Visible p50, ms | 2.11, 1.84, 1.84 | 2.13, 2.03, 2.04 |
| | Visible p99, ms | 8.10, 7.07, 7.49 | 7.87, 7.07, 7.90 |
| | Server CPU for a write, µs | 297, 295, 297 | 296, 289, 289 |
| 5 | Visible p50, ms | 7.10, 6.91, 6.72 | 6.94, 6.94, 7.10 |
| | Visible p99, ms | 14.78, 13.76, 13.70 | 14.59, 14.91, 15.68 |
| | Server CPU for a write, µs | 55, 54, 53 | 55, 55, 55 |

An earlier series showed a larger cost. No change since was made for speed, so the difference may be the machine's.

| load factor | figure | `544aa63` | `d9eea56` |
|---|---|---|---|
| 1 | Visible p50, ms | 1.72, 1.81, 1.76 | 2.16, 2.02, 2.17 |
| | Visible p99, ms | 7.36, 6.82, 6.37 | 7.81, 7.65, 8.10 |
| | Server CPU for a write, µs | 289, 292, 292 | 296, 290, 298 |
| 5 | Visible p50, ms | 6.72, 6.72, 6.72 | 7.42, 7.20, 7.55 |
| | Visible p99, ms | 13.82, 13.50, 14.02 | 17.92, 15.49, 17.41 |
| | Server CPU for a write, µs | 54, 54, 54 | 58, 56, 60 |

The median commit of a node's log rose from 0.45 to 0.56 ms, measured at `eb98b45`. The likely cause is the [check that the log still exists](../bugs/storage/deleted-log-acknowledges.md), which no run has isolated.
The costs in availability are the upgrade steps of the [changelog](../../CHANGELOG.md).

## 0.6 against 0.5

`helmsgate-small` with `--data-share 0.01 --warmup 3 --server-cpus 0-11 --cpus-per-node 2`, on an idle machine of 32 cores with one disk. The builds alternated, three runs each. No run had a failed write or a violation.
The data is a hundredth of the workload's, so these compare two builds and meet no target.

| run | build | visible p50, ms | p99 | p99 in the fault | server µs for a write |
|---|---|---|---|---|---|
| 15,300 writes/s for 30 s, with its kill | 0.5 | 1.63, 1.61, 1.64 | 5.3, 4.5, 5.1 | 43.8, 26.6, 10.8 | 310, 312, 313 |
| | 77b5be66 | 1.61, 1.61, 1.47 | 5.0, 4.6, 3.8 | 16.0, 17.9, 26.8 | 313, 311, 309 |
| 76,600 writes/s for 8 s, no fault | 0.5 | 3.90, 3.15, 3.31 | 10.2, 6.6, 7.0 | | 77, 78, 78 |
| | 342e7a65 | 3.34, 3.49, 3.17 | 6.9, 7.4, 6.7 | | 78, 78, 77 |

The first run of 0.5 at 76,600 had 8% steal. The differences are within the noise. This workload has no deltas, whose [cost](../bugs/storage/delta-on-corrupt-anchor.md) is real.

## After the fixes of the collapses

`helmsgate-small --data-share 0.01` on an idle machine, with 2 CPUs for each node and a real disk: three alternating runs of 0.5, and of `b6b440d7` with [the admission limit's variation](../decisions/varying-latency.md). The runs last 6 and 15 s, so they meet no target. None had a violation.

| | 0.5 | after |
|---|---|---|
| 76,600 writes/s: p99, ms | 9.2, 6.5, 5.5 | 6.8, 6.4, 6.6 |
| – server µs for a write | 77, 78, 78 | 79, 78, 79 |
| 15,300 writes/s: p99, ms | 3.6, 3.6, 3.4 | 3.7, 3.7, 3.2 |
| – the worst second of a node's kill | 21, 21, 17 | 12, 22, 18 |
| – server µs for a write | 313, 306, 310 | 316, 315, 312 |

## After the fixes of space, relays and the agent

The same runs, of 0.5 and `b1a89e16`. The host stole 0.5 to 11%, and more from 0.5, so the latencies compare only roughly. No run had a violation or a failed write.

| | 0.5 | after |
|---|---|---|
| 76,600 writes/s: p99, ms | 12.2, 9.7, 7.7 | 10.1, 7.8, 7.1 |
| – server µs for a write | 75, 76, 77 | 77, 76, 78 |
| 15,300 writes/s: p99, ms | 4.9, 4.3, 3.8 | 4.2, 3.8, 5.0 |
| – the worst second of a node's kill | 10, 11, 13 | 20, 14, 9 |
| – server µs for a write | 309, 303, 306 | 314, 307, 307 |

## Near the end of the fixes

The run of 15,300 writes/s with its kill, of 0.5 and `bacfc701`. No run had a violation. The last run of `bacfc701` waited 14 s for its virtual CPUs, and the others at most 1.3 s.

| | 0.5 | after |
|---|---|---|
| p99, ms | 4.0, 3.4, 3.8 | 3.6, 3.9, 9.4 |
| The worst second of a node's kill, ms | 13, 10, 18 | 14, 13, 16 |
| Server µs for a write | 309, 306, 310 | 311, 309, 307 |
