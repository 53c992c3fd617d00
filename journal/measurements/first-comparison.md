# The first comparison with other stores, withdrawn

These runs led us to claim a visible p99 3.5 times better than Valkey's, 2.3 times its capacity, and a failover 100 times faster than etcd's.
**Those ratios were wrong.** The figures of ringkv itself hold for their commit. Those of the peers measure our drivers:

- The Valkey driver kept one batch in flight and published after `WAITAOF`, which put about nine fsyncs in series. It did not compress.
- The etcd driver put every watcher on the leader, and reloaded all keys after a failover.
- `capacity` gave Valkey two primaries, so it compared 6.5 cores with 2.6. It did not bound save latency.
- CPU time was compared at different loads.

[peers.md](peers.md) has the drivers that replaced them. The rest of this file is the withdrawn text.

## Method

One 32-vCPU AMD EPYC virtual machine with nothing else running, Go 1.26, ext4 on one virtual disk, and loopback. Six server processes and the 40 application nodes
share it. The peers are Valkey 9.1.0, etcd 3.7.4 and NATS 2.15.3, [configured](../../bench/README.md#stores) for the same durability. Valkey has
`--option wait=false`, its fastest setting, except with faults. Figures are from commit `bd77a8b` unless stated.

```sh
cd bench
go run ./cmd/ringkv-bench run --workload workloads/helmsgate-small.json --data-share 0.01 --duration 8 --no-faults \
    --target ringkv --load-factor 1
```

Unless stated, runs last 6 to 10 s on a new cluster, and the stores alternate. Cells list every run in order, and single figures above are medians. Latency is that of the
worst key class, from a write's scheduled time. No run had a violation or a failed write. Some runs lost up to 37 s of CPU time to the host, and they are included.

## Latency against load

![Visible p99 against offered writes per second](first-comparison.svg)

| store | offered writes/s | visible p50, ms | visible p99, ms | server CPU, µs a write (median) | client CPU |
|---|---|---|---|---|---|
| ringkv | 3,800 | 2.9, 3.1, 2.8 | 6.2, 6.9, 5.1 | 901 | 1,109 |
| | **15,300** | 3.2, 3.1, 3.0 | 9.0, 7.1, 7.3 | 324 | 456 |
| | 46,000 | 4.2, 5.6, 4.3 | 15, 20, 15 | 132 | 215 |
| | 76,700 | 7.0, 11, 5.9 | 29, 43, 24 | 86 | 155 |
| | 92,000 | 13, 12, 10 | 91, 80, 48 | 73 | 140 |
| | 107,300 | 36, 19, 16 | 146, 68, 70 | 65 | 127 |
| Valkey | 3,800 | 8.7, 7.9, 6.9 | 16, 13, 12 | 496 | 1,052 |
| | **15,300** | 15, 16, 16 | 25, 25, 26 | 147 | 361 |
| | 19,200 | 18, 19, 17 | 29, 30, 29 | 122 | 293 |
| | 23,000 | 20, 20, 18 | 31, 32, 29 | 106 | 250 |
| | 30,700 | 25, 23, 22 | 44, 38, 40 | 84 | 190 |
| | 46,000 | 43 | 91 | 63 | 135 |
| etcd | 3,800 | 4.8, 3.9, 7.2 | 15, 11, 22 | 2,136 | 1,480 |
| | 7,700 | 6.9 | 24 | 1,241 | 927 |
| | **15,300** | 13, 22, 19 | 49, 69, 63 | 657 | 481 |
| NATS | 3,800 | 5.2 | 14 | 2,246 | 1,257 |
| | 7,700 | 14 | 39 | 1,294 | 754 |
| | **15,300** | 24 | 67 | 664 | 428 |

The bold rows are the workload's own rate. Client CPU includes the generator and the checks. A node spends spare CPU on small batches, so it uses about one core
at any of these loads from 15,300 up, and twice Valkey's CPU at that rate.

## Capacity

`ringkv-bench capacity` with `--duration 6`, at commit `18fdc89`. One stall ends a search early, and the first three searches lost 170 s of CPU time to the host.
etcd and NATS pass 50 ms at about 15,000 writes/s or below.

| | ringkv | Valkey |
|---|---|---|
| Offered writes/s, none failed | 75,900, 49,200, 90,300 | 19,400, 32,500, 35,500 |
| Server CPU, µs a write | 86, 123, 74 | 120, 81, 78 |

## Variants

The files are in `workloads/variants`. Figures are visible p99 in ms; the ratio is that of the medians, against Valkey. NATS was not run.

| variant | writes/s | ringkv | Valkey | etcd | ratio |
|---|---|---|---|---|---|
| `fast-tick`: 30 Hz | 15,300 | 10, 11, 9.2 | 52, 28, 30 | 82, 42, 58 | 2.9 |
| `hot-key`: 2,000 writes/s to a key that all watch | 17,300 | 12, 11, 9.6 | 29, 26, 27 | 59, 44, 51 | 2.5 |
| `large-values`: 10 KB | 7,700 | 7.3, 7.6, 7.8 | 28, 21, 25 | 859, 78, 43 | 3.3 |
| | 15,300 | 9.4 | 50 | | |
| | 30,700 | 19 | | | |

## Options

`helmsgate-small` at its own rate.

| option | visible p50, ms | visible p99, ms | server CPU, µs a write | client CPU | disk bytes for each byte |
|---|---|---|---|---|---|
| None | 3.8, 3.3, 3.1 | 10.8, 8.1, 7.8 | 330, 326, 330 | 471, 453, 460 | 2.3 |
| `--option tls=true` | 3.7, 3.6, 3.2 | 9.9, 8.7, 8.3 | 358, 352, 347 | 492, 488, 474 | 2.3 |
| `--option compression=false` | 3.8, 3.7, 3.4 | 9.4, 9.6, 8.9 | 340, 335, 336 | 467, 459, 456 | 3.6 |
| `--node-env GODEBUG=disablethp=1`: no huge pages | 3.9, 3.5, 3.4 | 9.0, 10.4, 9.6 | 341, 339, 334 | 471, 467, 454 | 2.2 |

TLS costs 7% more server CPU and 6% more client CPU. It adds about 0.6 ms to the median p99, which is within the variation between runs.

## During a failure

`workloads/variants/peak-*.json` with `--duration 10`: 16,800 writes/s, and a fault of the hottest key's first replica or leader. Each figure is the visible p99, in ms,
of that node's keys in the fault's worst second.

| fault | ringkv | etcd, 200 ms election timeout | Valkey with Sentinel |
|---|---|---|---|
| SIGKILL | 10, 11, 15 | 1,635, 1,635, 1,434 | 2,483 |
| SIGSTOP | 16, 15, 17 | 1,610, 1,778, 1,602 | 3,053 |
| Partition | 12, 12, 14 | 1,568, 1,124, 1,971 | 2,667 |

A rolling restart of every node, twice (`faults/rolling-restart.json`), failed no write and had a worst second of 25 ms (one run).
At 1,200 writes/s in a tmpfs, etcd's failover took 304 to 426 ms and NATS over 8 s (one run each).

## Roofline

The limits are **estimated** from the test machine's 17 µs round trip, 9 µs of CPU for a message at both ends, 0.3 ms durable write (p99 0.6 ms) and 2 GB/s of sequential writes.
A value has 3.2 KB on average, and 1.9 KB compressed.

| for each write | limit | measured | the difference |
|---|---|---|---|
| Visible p50 | 0.35 ms: two round trips and one fsync | 3.1 ms | A commit takes 0.9 ms with six nodes on the disk, and a write also waits for the one in flight: 1.9 ms at the origin. The client's hops add 0.8 ms and delivery 0.4 ms, mostly thread wake-ups |
| Visible p99 | 0.7 ms | 7.3 ms | The generator alone is 1.3 ms late at p99. In a tmpfs, p99 was 5.2 ms (one run) |
| Server CPU | 25 µs: one request and reply, three index updates, eight copies of the value | 65 to 86 µs | 40% is system calls, mostly for replies and deliveries to 40 clients on 6 nodes. No other function exceeds 5% |
| Disk bytes for each logical byte, before cleaning | 1.8 | 2.0 to 2.3 | Commits are padded to blocks |
| Bytes between nodes for each logical byte | 1.2 | 1.2 | |

Capacity ends at each node's one event loop, with the disk at a quarter of its bandwidth. Valkey's clients talk to 2 leaders and not 6 nodes, and its batches are
several times longer, which costs it latency and saves it system calls. [Longer batches](../decisions/write-path.md#batching) saved ringkv no CPU at capacity.

## Against the baseline

The whole 30 s of `helmsgate-small` with its kill and `--data-share 0.1`, alternating with the [first working commit](baseline.md), `857945d`. The baseline's tick calls `Get`, not `AppendItems`.

| | baseline | current |
|---|---|---|
| Visible p50, ms | 4.4, 4.3, 3.7 | 3.2, 3.3, 3.0 |
| Visible p99, ms | 54, 20, 13 | 8.9, 8.7, 7.5 |
| During the kill, ms | 22, 21, 18 | 12, 11, 9.4 |
| Server CPU, µs a write | 376, 373, 366 | 329, 325, 317 |
| Disk bytes for each logical byte | 4.0, 4.1, 4.1 | 2.3, 2.4, 2.4 |
| Tick p99, ms | 3.4, 3.3, 3.2 | 1.7, 1.4, 1.2 |
