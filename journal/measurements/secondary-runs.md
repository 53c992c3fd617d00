# Runs of the secondary paths, up to commit 64074c6

These are the targets, misses and full tables behind [secondary-paths.md](../decisions/secondary-paths.md), [catch-up.md](../decisions/catch-up.md) and [expiry.md](../decisions/expiry.md).
Every run is of `64074c6` or an earlier commit. [The manual](../../docs/performance-paths.md) has a summary, and any later figures.

Unless stated, figures come from a 32-core AMD EPYC VM with one virtual disk, Go 1.26, **at a load average of 25 to 75 from other jobs**.
Compare figures within a table. A p99 includes milliseconds of waiting for a core. Ranges span all runs.

| path | target | result |
|---|---|---|
| `View.Get` | 0 allocations, 10 times faster than valkey-go's cached read | Met with updates arriving: over 40 times. With none, 8 to 19 times |
| Tick of 2,000 reads, p99 | 1 ms | Met by `AppendItems`: 0.12 to 0.28 ms. `Get` **missed** it in 2 runs of 6 with 22,000 keys, as did a bare map |
| Catch-up of 4.5 million keys | 10 s with 300-byte values, 30 s with 3 KB | **Missed** with 300 bytes: 14.0 s. Met with 3 KB: 25.8 s |
| Visible p99 while a million keys expire | 2 times healthy | Met: 1.4 to 1.6 times |
| Disk bytes for each logical byte | 6 | Met: 5.2 without compression |
| Visible p99 during a handoff | 2 times healthy | **Missed** with its source killed: 2.2 to 2.5 times. Filling an empty node: 1.4 to 1.8 times |
| Visible p99 during cleaning | 2 times healthy | Met: 1.2 to 1.6 times |
| 10 million keys | 1.5 GB; restart in 10 s | Met: 1.30 GB and 5.0 s at worst |

## Local reads

`cd bench && go test ./internal/target/valkey -run xxx -bench LocalRead`, with `valkey-server` on `PATH`. Nanoseconds for each
read of 2,000 keys, 3 runs. Neither client allocates for a read from memory. After an update, valkey-go's next read of the key is remote.

| client | updates/s | 1 goroutine | 8 goroutines |
|---|---|---|---|
| valkey-go `DoCache` | 0 | 405-445 | 1,136-1,280 |
| valkey-go `DoCache` | 2,000 | 2,389-3,411 | 2,800-3,399 |
| `View.Get` | 0 | 47-49 | 67-83 |
| `View.Get` | 2,000 | 48-55 | 56-69 |

`go -C bench test ./client -run xxx -bench ViewGet`: ticks of 2,000 reads, with up to 2,000 updates/s, 3 runs. The map has no writer.

| keys read | method | ns/read, 1 goroutine | 8 goroutines | tick p99 in ms, 1 goroutine | 8 goroutines |
|---|---|---|---|---|---|
| 500 | Go map | 21-23 | 24-27 | 0.10-0.12 | 0.10-0.11 |
| 500 | `Get` | 39-43 | 49-55 | 0.16-0.18 | 0.18-0.33 |
| 500 | `AppendItems` | 33-36 | 40-42 | 0.12-0.14 | 0.15-0.18 |
| 22,000 | Go map | 93-162 | 76-123 | 0.91-1.1 | 0.40-0.83 |
| 22,000 | `Get` | 148-217 | 141-165 | 0.86-1.7 | 0.71-1.3 |
| 22,000 | `AppendItems` | 60-69 | 64-67 | 0.26-0.28 | 0.25-0.27 |

With 22,000 keys a read is two dependent cache misses. `AppendItems` overlaps them, so use it for a tick.

## A tick through each interface

[`ringkv-bench tick`](../../bench/README.md#tick) on an **idle** 8-vCPU AMD EPYC VM that also runs the 3 nodes. A tick is 2,000 reads, every 5 ms,
under 2,000 updates/s. The cells are milliseconds, over 3 runs. The agent and Valkey 9.1 are read over a Unix socket, by a C client that allocates nothing.

| 3 KB values | one call, p50 | p99 | a call for each key, p50 | p99 |
|---|---|---|---|---|
| Go: `AppendItems`, `Get` | 0.37-0.39 | 0.53-0.72 | 0.86-0.89 | 1.3-1.5 |
| C: `ringkv_get_many`, `ringkv_get` | 0.21-0.22 | 0.37-0.41 | 0.76-0.79 | 1.1 |
| Agent: `MGET`, pipelined `GET` | 3.2-3.3 | 4.4-5.2 | 4.9-5.1 | 6.7-7.4 |
| Local Valkey: the same | 10.4-11.1 | 14-20 | 10.4-11.1 | 15-17 |

| 300 B values | one call, p50 | p99 | a call for each key, p50 | p99 |
|---|---|---|---|---|
| Agent | 1.6-1.9 | 2.4-5.1 | 2.5-3.1 | 4.6-8.3 |
| Local Valkey | 2.1-2.6 | 4.3-8.6 | 2.9-3.4 | 4.1-7.6 |

In the same run, C's batch is 48 to 53 times faster than Valkey's `MGET`, and its single reads 14 times. The pause between ticks lets the
processor's caches go cold. With no pause, one run gave 0.11 and 0.17 ms in Go, and 0.064 and 0.17 in C. Unpipelined `GET`s reach Valkey's rate through the
agent, at up to 3 times its CPU, or 1.3 times with `GOMAXPROCS=1` and 50 clients ([journal](../decisions/agent-replies.md#speed)).

| write-to-visible, 3,000 writes in each of 3 runs | p50 | p99 |
|---|---|---|
| Go to Go | 0.92, 0.79, 0.86 | 1.91, 1.58, 1.72 |
| C to C | 0.96, 0.88, 0.90 | 1.97, 1.85, 1.77 |
| C to the agent's `RKV.CHANGES BLOCK` | 1.00, 0.91, 1.02 | 1.81, 1.89, 2.02 |

## Views

`go -C bench test ./client -run xxx -bench ManyPrefixes -benchtime 1x`, on an idle 32-vCPU machine, commit `d8e2b53`, 2 runs. Six nodes and the clients share one process.
One view holds 20,000 players of 20 keys, under 5,000 writes and 200 replaced players a second. Each node is stopped in turn.

| write-to-visible p99, ms | one prefix for each player | the same keys one by one |
|---|---|---|
| healthy | 2.4, 2.8 | 2.5, 2.3 |
| the worst second after a stop | 18, 7.4 | 123, 101 |

Messages for each write, of all kinds, with 60 nodes and 400 clients at Helmsgate's rates. These are **simulated**, with a 3 ms round trip and
3 ms batches, and without cold reads. [journal/decisions/delivery.md](../decisions/delivery.md) has the method, and a run on real nodes.

| views | messages | of which to views | visible p50 / p99, ms |
|---|---|---|---|
| default | 9.8 | 6.7 | 7.3 / 11 |
| each price prefix under one `{tag}` | 6.3 | 3.2 | 7.2 / 11 |
| `SetTick` with 50 ms | 4.2 | 1.1 | 31 / 57 |

## Catch-up

```sh
go build -o bin/ ./cmd/ringkv && go -C bench build -o ../bin/ ./cmd/ringkv-catchup
bin/ringkv-catchup -binary "$PWD/bin/ringkv" -source-dir /dev/shm -keys 4500000 -value-bytes 300 -steps disk,missed,empty,verify
```

Three nodes hold one range of incompressible values. The two sources are in a tmpfs, and the receiver is on the disk. Each step ends when the
receiver votes, and then checks that the replicas are identical. These are single runs of `3cc5257` on an idle 32-vCPU machine, whose disk
wrote 2.4 to 2.9 GB/s and read 2.8 to 4.9 GB/s.

| step | keys, value | seconds | rate | target |
|---|---|---|---|---|
| `missed`: the node was paused while every key was written | 4.5 million, 300 B | 14.0 | 322,000 keys/s | 10 s: **missed** |
| | 4.5 million, 3 KB | 25.8 | 523 MB/s | 30 s: met |
| | 3.5 million, 10 KB | 58.9 | 594 MB/s, 20% of the disk's limit | 80%: **missed** |
| `empty`: it starts with no data | 4.5 million, 300 B | 11.2 | 402,000 keys/s | 500,000: **missed** |
| `verify` | 4.5 million, 300 B | 2.1 | 23% of the disk's limit | 50%: **missed** |
| | 4.5 million, 3 KB | 8.0 | 55% | met |
| | 3.5 million, 10 KB | 18.7 | 38% | **missed** |

One core limits a copy: the event loop at either end. The receiver's peak memory was 0.7 to 0.9 GB in every case.

Under 7,500 writes/s of 3 KB a copy is [paced](../../docs/architecture.md#pulls). These runs of `cce289d` had all nodes and the load on one 8-vCPU virtual machine.

| step, 3 runs | seconds | rate | visible p99 before / during, ms | target |
|---|---|---|---|---|
| `loaded`: an empty node, 4.5 million keys of 300 B | 24.6 to 26.4 | 170,000 to 183,000 keys/s | 9.0 / 13.7, 3.9 / 7.1, 5.2 / 7.5 | 250,000: **missed** |
| `handoff`: 6 GB of 10 KB values, with the source killed halfway | 18.3 to 27.7 | 216 to 328 MB/s | 8.4 / 20.9, 6.9 / 15.3, 3.8 / 9.5 | 2 times the p99: **missed** |

A handoff of 35 GB has **not been measured**. Extrapolated, it takes 107 to 162 s. The receiver's memory peaked at 0.3 GB.

## Expiry

`ringkv-catchup -keys 1000000 -value-bytes 100 -steps expiry` gives a million keys in one range the same deadline, under that load and on
that machine. In 3 runs the last was deleted after 64 to 74 s, at about 14,000 keys/s for the three nodes. Visible p99 rose from 7.3-8.6 ms to 11.0-12.8 ms.

## Cleaning

```sh
cd bench && go run ./cmd/ringkv-bench run --workload workloads/helmsgate-small.json \
  --storage-nodes 3 --data-share 0.001 --duration 80 --no-faults --option compression=false
```

Nearly every key is active, which is the cleaner's worst case. The steady state is the last 45 s of one node's
`disk_written_bytes` metric, times 3. One run each, both at the same time.

| compression | disk bytes for each logical byte, steady state | whole run | files / live data, with the 256 MiB retained log |
|---|---|---|---|
| off | 5.2 | 5.7 | 1,320 / 645 MB |
| on | 2.9 | 3.3 | 816 / 312 MB |

The median of each second's visible p99 is 22 ms in the first 10 s, before the log is cleaned, and 27 ms in the steady state. With
compression it is 19 and 31 ms. The other jobs' load varied during the runs, so these ratios are rough.

## Handoff

`cd bench && go run ./cmd/ringkv-bench run --workload workloads/faults/join-leave.json --duration 24 --data-share 0.01`, on an otherwise idle
machine. All 7 nodes share one disk.

| visible p99, ms | run 1 | run 2 | run 3 |
|---|---|---|---|
| outside handoffs | 5.6 | 5.5 | 5.6 |
| worst second of the join and the leave | 9.6 | 8.8 | 11.9 |

The voter changes themselves add at most 4% to the p99. That figure is **simulated**, with no cost for CPU or bytes
(`go test ./internal/testing/sim -run HandoffKeeps -v`).

The six `handoff-*` workloads and `log-truncation`, with `--data-share 0.5`, have no violation and no failed write, and converge
within 0.06 to 0.11 s of the last write (one run each). After the truncation, the node fetches 1.05 times the bytes that changed.

## A node with 10 million keys

`go test ./internal/storage -run xxx -bench LargeIndex/RestartAfterLoad -benchtime 3x` loads 20-byte keys in random order and
times the restart, with no retained log. The index holds 101 bytes of heap for each key.

With the default retained log, `ringkv node` starts on such a store in 4.2 to 5.0 s, and peaks at 1.24 to 1.30 GB of resident
memory, with an empty cache (3 runs, at a load average of 35 to 44). Pinned to 2 cores it takes 8.1 s (one run). The store is a bad
case: its checkpoint lacks 1.7 million of the keys. Recovery reads 950 MB. It loads the checkpoint on up to 8 cores, and spends
over half of its time replaying the log on one.

## Client operations

`go -C bench test ./client -run xxx -bench 'Ownership|ColdGet|LargeValue|SlowSubscriber|Load|ViewCollection'`, with `GOMAXPROCS=4` for the client
and 3 nodes together. One run, **with the data in a tmpfs, so no figure includes a disk's latency**. Values have 300 bytes unless stated.

| operation | 1 caller: p50 / p99 ms | 256 callers (`Get`: 64): operations/s |
|---|---|---|
| `Put` of an owned key | 0.24 / 1.4 | 68,700 |
| First `Put` of a key | 0.57 / 1.9 | 36,400 |
| `Acquire` from another owner | 0.63 / 1.7 | 41,600 |
| `Get` of 16 KB, data in the cache | 0.18 / 0.45 | 27,200 |
| `Get` of 16 KB, data 5 times the cache | 0.28 / 1.3 | 26,300 |
| `Put`, `Get` of 64 KiB | 0.60 / 3.2, 0.08 / 0.83 | |
| `Put`, `Get` of 4 MiB | 19 / 36, 4.3 / 11 | |

| load, ms | `Watch` | `WatchPrefix` | `GetMany` | `Scan` |
|---|---|---|---|---|
| 100 keys | 0.56 | 0.48 | 0.39 | 0.35 |
| 100,000 keys | 345 | 163 | 223 | 244 |

| `Put` until 4 subscribers have it: p50 / p99 ms | 300 bytes | 10 KB |
|---|---|---|
| A fifth subscriber is fast | 0.47 / 4.2 | 0.74 / 3.5 |
| It takes 10 ms for each change | 0.56 / 2.5 | 0.63 / 4.0 |

| keys in a view | heap | one garbage collection | mean stop-the-world time in it |
|---|---|---|---|
| 2,000 | 3.5 MB | 8.6 ms | 0.6 ms |
| 500,000 | 230 MB | 51 ms | 0.4 ms |
