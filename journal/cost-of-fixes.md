# What the fixes since `544aa63` cost

`helmsgate-small --data-share 0.01 --duration 10 --no-faults` ran on one idle 32-vCPU AMD EPYC virtual machine, alternately at `544aa63` and `d9eea56`. Every run exited with 0.
There was no warm-up.

| load factor | figure | `544aa63` | `d9eea56` |
|---|---|---|---|
| 1 | Visible p50, ms | 1.72, 1.81, 1.76 | 2.16, 2.02, 2.17 |
| | Visible p99, ms | 7.36, 6.82, 6.37 | 7.81, 7.65, 8.10 |
| | Server CPU for a write, µs | 289, 292, 292 | 296, 290, 298 |
| 5 | Visible p50, ms | 6.72, 6.72, 6.72 | 7.42, 7.20, 7.55 |
| | Visible p99, ms | 13.82, 13.50, 14.02 | 17.92, 15.49, 17.41 |
| | Server CPU for a write, µs | 54, 54, 54 | 58, 56, 60 |

The median commit of a node's log rose from 0.45 to 0.56 ms, measured at `eb98b45`. The likely cause is the [check that the log still exists](bug-deleted-log-acknowledges.md), which no run has isolated.
The costs in availability are the upgrade steps of the [changelog](../CHANGELOG.md).
