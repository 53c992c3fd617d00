# The rebuilt data path beside its predecessor and Valkey

Measured by an author who wrote none of the data path, after [tuning Valkey](peers.md#valkey-1), on an idle 32-vCPU machine with 6 nodes and 40 clients.
Stores alternate, and every run is listed in order. A * marks a run in which the host took over 3% of the CPU time. No run had a violation.

## `helmsgate-small`, 30 s

| writes/s | store | visible p50, ms | visible p99, ms | server CPU, µs | library CPU, µs | generator's lateness p99, ms |
|---|---|---|---|---|---|---|
| 15,300 | `deff221` | 3.42, 2.94, 3.04 | 9.92, 7.71, 7.36 | 339, 336, 337 | 246, 227, 226 | 0.71, 0.54, 0.57 |
| | `cce289d` | 1.85, 1.76, 1.69 | 7.36, 6.88, 6.27 | 297, 300, 299 | 250, 269, 246 | 1.35, 1.25, 1.22 |
| | Valkey | 3.94, 3.82, 3.68 | 7.74, 6.82, 6.37 | 191, 180, 179 | 166, 182, 172 | 0.69, 0.68, 0.62 |
| | `cce289d`, `--batch-interval=5ms` | 5.92, 6.05, 5.82 | 16.1, 12.9, 11.1 | 149, 152, 143 | 165, 157, 161 | 0.64, 0.70, 0.64 |
| 76,600 | `deff221` | 47,186*, 23.6*, 8.89 | 62,390*, 266*, 44.8 | 137*, 85*, 87 | 180*, 105*, 93 | 59,507*, 59*, 2.8 |
| | `eaf1073` | 330*, 10.5, 8.51 | 13,697*, 38.1, 22.7 | 68*, 70, 65 | 86*, 81, 77 | 58*, 2.6, 1.8 |
| | Valkey | 35.6*, 9.54, 11.2 | 10,158*, 29.6, 30.6 | 62*, 55, 56 | 82*, 79, 81 | 110*, 1.9, 2.3 |

The first run of `deff221` at the higher rate lost 68% of its CPU time, and 332 writes failed.

The median improved 1.7 times, and the p99 only 1.1 times, which leaves it equal to Valkey's. A node's own save takes 3.0 to 3.6 ms at p99, and a commit 1.7 to 1.9 ms.
With a batch interval of 5 ms, ringkv uses less CPU than Valkey but has about twice its p99, so that is no comparison at equal latency.

## Faults and variants, 10 s, at `bfca66a`

| fault | p99 of the node's keys in the fault's worst second, ms | p99 of all keys in the run's worst second | p99 of the worst class outside the fault |
|---|---|---|---|
| Kill | 10.4, 6.9, 7.6 | 8.3, 10.9, 9.9 | 7.8, 12.9, 10.3 |
| Pause | 12.3, 7.5, 9.3 | 8.9, 7.3, 9.2 | 7.2, 6.3, 7.2 |
| Partition | 8.0, 7.9, 13.1 | 9.5, 41.2, 15.7 | 10.1, 9.3, 44.3 |
| Silent kill | 12.4, 8.7, 9.3 | 57.1, 59.1, 47.9 | 35.1, 16.9, 13.5 |

After a silent kill or a partition, the slowest second is outside the fault. We suspect the node's return, and did not look at the timeline.

| variant | store | visible p50, ms | visible p99, ms | server CPU, µs |
|---|---|---|---|---|
| `hot-prefix` | ringkv | 2.70, 2.45, 2.33 | 9.02, 7.90, 7.42 | 234, 228, 228 |
| | Valkey | 4.35, 4.13, 3.92 | 10.1, 7.42, 9.09 | 128, 126, 124 |
| `megabyte-churn` | ringkv | 3.21, 3.06, 3.06 | 30.7, 18.8, 15.0 | 324, 320, 316 |
| | Valkey | 6.43, 5.60, 5.44 | 43.8, 19.6, 16.3 | 225, 205, 200 |

## Sending from the caller

The generator is twice as late with the new client, which sends in the caller of `PutAsync`. Waking the client's loop instead had cut the p99 on a busy machine.
On the idle one it only moved the delay, and was worse in every pair. Runs of 10 s at `014d338`:

| `PutAsync` | visible p50, ms | visible p99, ms | lateness p99, ms |
|---|---|---|---|
| **Sends** (kept) | 2.08*, 1.92, 1.86, 1.84 | 7.10*, 6.94, 6.69, 6.21 | 1.42*, 1.19, 1.09, 1.08 |
| Wakes the loop | 2.38*, 2.13, 1.91, 2.00 | 7.36*, 7.23, 7.42, 8.51 | 0.95*, 0.77, 0.72, 0.75 |

## Overload at that time

`bench/cmd/ringkv-overload` against `ringkv dev --nodes 3` on an idle 8-vCPU machine, at commit `2e7efff`. Twenty clients offer 10 times
the capacity for 5 s, and then a quarter of it. Capacity is the best of three closed loops of 2 s, so it is noisy and errs high. Rates are thousands of records/s.

| nodes' cores, value | capacity | saved in the spike | share, % | a quiet writer's longest save, ms | backlog gone after, s |
|---|---|---|---|---|---|
| 1 for all, 1 KB | 33; 35; 43; 30; 24 | 36; 28; 47; 39; 29 | 106; 78; 108; 130; 118 | 100 to 256 | 3 to 4 |
| 3 for all, 10 KB | 39; 46; 34 | 38; 34; 33 | 98; 74; 98 | 74 to 132 | 1 |

One run in each row misses the target of 90%. The backlog is one write for each key: 80,000 in the first row, and 20,000 in the second. A view's lag reached 1.3 s.

With 400 ms flushes on all 3 nodes, under 8,000 puts of 3 KB a second, a save takes 0.7 s at the median. The first write of a key takes twice as many flushes, and 1.9 to 2.5 s at p99 (2 runs).

## Hardware limits

These are **estimated** from the test machine's 17 µs round trip, 9 µs of CPU for a message at both ends, and 0.3 ms durable write (p99 0.6 ms).
A value has 3.2 KB on average, and 1.9 KB compressed.

| for each write | limit |
|---|---|
| Visible p50 and p99 | 0.35 and 0.7 ms: two round trips and one fsync. The generator's lateness adds 0.5 to 1.3 ms at p99 |
| Server CPU | 25 µs: one request and reply, three index updates, eight copies of the value |
| Disk bytes for each logical byte, before cleaning | 1.8 |
| Bytes between nodes for each logical byte | 1.2 |

The test machine's scheduler packs threads onto few cores: at 15,300 writes/s, their wait in run queues was 47 to 70% of their run time. The limits leave that out.
