# What the new ownership and recovery rules cost

`helmsgate-small` ran on one idle 32-vCPU AMD EPYC virtual machine, alternately at `0b590d3` and a later commit, each with its own client.
Each node had 2 CPUs of its own (`taskset -c 12-31`, `--server-cpus 0-11 --cpus-per-node 2`). No run had a violation or a failed write.
The runs without faults used `--data-share 0.01 --duration 10 --warmup 2`. The later commit also has the fixes of slow nodes, the cleaner and storms, so no change was timed by itself.

| run | figure | `0b590d3` | `f4f8c045` |
|---|---|---|---|
| All data, with its kill | Visible p99, ms | 11.97, 4.01, 4.80 | 3.76, 5.98, 4.13 |
| | Worst second of the killed node's keys, ms | 41.5, 6.4, 5.1 | 6.1, 7.1, 6.5 |
| | Server CPU for a write, µs | 276, 285, 284 | 292, 296, 295 |
| 15,300 writes/s | Visible p50, ms | 1.61, 1.74, 1.58 | 1.50, 1.66, 1.49 |
| | Visible p99, ms | 3.79, 3.63, 3.71 | 5.12, 4.22, 4.32 |
| | Server CPU for a write, µs | 292, 300, 291 | 305, 308, 305 |
| 76,600 writes/s | Visible p50, ms | 6.56, 8.19, 6.66 | 6.66, 7.87, 6.88 |
| | Visible p99, ms | 14.27, 22.40, 14.27 | 14.72, 22.53, 15.29 |
| | Server CPU for a write, µs | 50, 56, 50 | 52, 57, 52 |

The second pair at 76,600 writes/s had 8 to 9% steal. So a write costs about 4% more server CPU, and the p99 is 0.4 to 1.3 ms higher in the quiet runs.
The cause was not profiled. A record's header in memory grew from 80 to 120 bytes, which is the first suspect.
