# Compressing values in the client

## Problem

Each value crosses the network three times and is written to three disks before any subscriber gets it. The workloads' values
are 30-60% zeros. Nodes never look inside a value, so the writer can compress it once, on the caller's goroutine.

## Options

**None** (`Config.DisableCompression`), or **S2**, kept if it saves an eighth of a value of at least 256 bytes. The two thresholds
are estimates, and were not tuned. No other codec was measured.

`go test ./internal/record -bench Compression`, one run on a busy machine. Every figure includes the allocation of its result.

| bytes | zeros | stored for each byte | copy | compress | decompress |
|---|---|---|---|---|---|
| 512 | 50% | 0.58 | 0.8 µs | 1.2 µs | 1.0 µs |
| 3,200 | 0% | 1.00 | 3.2 µs | 4.5 µs | none |
| 3,200 | 25% | 0.82 | 3.6 µs | 11.3 µs | 4.6 µs |
| 3,200 | 50% | 0.58 | 4.4 µs | 8.0 µs | 4.9 µs |
| 10,000 | 50% | 0.58 | 6.8 µs | 16.7 µs | 12.3 µs |
| 100,000 | 50% | 0.56 | 33 µs | 157 µs | 72 µs |

End to end: 6 node processes, 4,000 writes/s of 10 KB with 50% zeros, no subscribers, three alternating runs, load average 57-60
on 32 cores.

| | S2 | none |
|---|---|---|
| bytes sent for each write | 5,867, 5,891, 5,917 | 10,152, 10,152, 10,198 |
| writer's CPU for each write, µs | 126, 132, 118 | 119, 113, 103 |
| all nodes' CPU for each write, µs | 807, 804, 733 | 862, 789, 783 |
| save p99, ms | 3.8, 4.6, 6.7 | 4.3, 3.3, 6.6 |

With subscribers, on an idle machine ([figures](../measurements/first-comparison.md#options)), compression saved 2% of the nodes' CPU and 37% of the disk bytes, and the
clients' CPU, decompression included, did not change measurably.

## Decision

S2 is on. It removes 42% of the bytes for 7-19 µs of the writer's time, and an incompressible value costs little more than
its copy. The expected gain in node CPU and latency did not show: at this rate, wakeups and system calls dominate both. The
gain is in network and disk capacity.
