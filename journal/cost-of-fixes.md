# What the fixes since `544aa63` cost

`helmsgate-small --data-share 0.01 --duration 10 --no-faults` ran on one idle 32-vCPU AMD EPYC virtual machine, alternately at `544aa63` and `229741d`. Every run exited with 0.
The first run of each was a warm-up. In the last run of `229741d`, the CPUs waited 18 s for the host, against at most 6 s in the others.

| load factor | figure | `544aa63` | `229741d` |
|---|---|---|---|
| 1 | Visible p50, ms | 1.75, 1.73, 1.85, 1.74 | 2.10, 1.91, 1.94, 2.61 |
| | Visible p99, ms | 6.88, 6.94, 7.01, 6.27 | 7.90, 6.78, 7.20, 8.96 |
| | Server CPU for a write, µs | 289, 290, 286, 287 | 287, 282, 287, 277 |
| 5 | Visible p50, ms | 6.37, 6.40, 6.43, 6.62 | 6.91, 6.85, 6.85, 7.29 |
| | Visible p99, ms | 13.18, 12.54, 12.67, 13.89 | 14.27, 15.10, 14.46, 15.23 |
| | Server CPU for a write, µs | 52, 50, 52, 52 | 54, 54, 54, 55 |

The median commit of a node's log rose from 0.45 to 0.56 ms, measured at `eb98b45`. The likely cause is the [check that the log still exists](bug-deleted-log-acknowledges.md), which no run has isolated.
The costs in availability are the upgrade steps of the [changelog](../CHANGELOG.md).
