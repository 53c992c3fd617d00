# What the fixes since `544aa63` cost

`helmsgate-small --data-share 0.01 --duration 10 --no-faults` ran on one idle 32-vCPU AMD EPYC virtual machine, alternately at `544aa63` and `eb98b45`. No run had a failed write or a violation.
The host stole 46% to 70% of the CPU time in the runs in parentheses.

| load factor | figure | `544aa63` | `eb98b45` |
|---|---|---|---|
| 1 | Visible p50, ms | (59.65), 1.74, 1.81, 1.81 | (6.85), 2.06, 2.11, 1.97 |
| | Visible p99, ms | (389), 6.37, 6.50, 7.39 | (18.56), 7.04, 7.20, 7.55 |
| | Server CPU for a write, µs | (243), 284, 289, 288 | (248), 282, 289, 285 |
| 5 | Visible p50, ms | (95.74), 6.59, 6.85, 6.56 | 6.72, 7.04, 6.91, 7.07 |
| | Visible p99, ms | (1,237), 13.38, 13.82, 13.95 | 14.08, 15.87, 14.14, 14.78 |
| | Server CPU for a write, µs | (51), 51, 53, 52 | 52, 54, 54, 55 |

The median commit of a node's log rose from 0.45 to 0.56 ms. The likely cause is the [check that the log still exists](bug-deleted-log-acknowledges.md), which no run has isolated.
The costs in availability are the upgrade steps of the [changelog](../CHANGELOG.md).
