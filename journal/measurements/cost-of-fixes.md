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
