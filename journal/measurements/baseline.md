# Baseline

Commit `857945d524b3` is the first on which `helmsgate-small` was seen to pass: 0 violations, at least 99% of writes saved, visible
p99 under 50 ms, and identical replicas within 30 s. Later speed comparisons start from it.

Six runs of `ringkv-bench run --workload workloads/helmsgate-small.json`, in order, on an otherwise idle 32-vCPU AMD EPYC virtual
machine whose six nodes share one virtual disk. In the first two, the host kept the virtual CPUs waiting for 32 s and 24 s in all.

| figure | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| visible p50, ms | 5.4 | 5.2 | 4.1 | 4.1 | 3.8 | 3.8 |
| visible p99, ms | 18.0 | 16.3 | 11.0 | 10.8 | 9.8 | 9.4 |
| visible p99 during the kill, ms | 27.9 | 22.9 | 21.5 | 20.6 | 16.6 | 17.2 |
| save p99, ms | 15.3 | 14.5 | 10.1 | 9.8 | 8.9 | 8.8 |
| tick p99, ms | 3.4 | 3.9 | 2.9 | 3.2 | 2.8 | 3.1 |
| server CPU for each write, µs | 373 | 375 | 382 | 378 | 378 | 379 |
| disk bytes for each logical byte | 3.98 | 4.06 | 4.12 | 4.12 | 4.15 | 4.14 |

Every run saved 15,331 or 15,332 of 15,333 offered writes/s, failed none, had 0 violations, sent 1.19 bytes between nodes for each
logical byte (values are compressed), and converged within 0.1 s.

The very first run was on a machine with a load average of 47. It had 0 violations too, but a visible p99 of 377 ms, and one view's
lag grew for 15 s after the kill. The simulator then found a livelock that would explain it: three voters preempting each other's
recovery of one record ([simulator.md](../decisions/simulator.md)).
