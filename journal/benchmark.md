# The benchmark

## Problem

The main figure is a p99 of a few milliseconds. A generator that is late, or that pauses, adds its own tail to every
store, and a checker that samples misses rare wrong answers. All figures here are from one shared 32-core VM at a load
average of 20 to 70, so they support choices and are not performance results.

## Pacing

A bare loop with one event every 100 µs, three alternating runs:

| Timer | Lateness p50 | Lateness p99 |
|---|---|---|
| `time.Sleep` | 629-718 µs | 4.9-8.7 ms |
| timerfd, read through Go's poller | 54-93 µs | 4.3-5.2 ms |

Writes use the timerfd. The p99 is the machine's run queue, since the loop does nothing else. The same delay is in every
run on a busy machine, so the result has `generator_lateness_p99_ms`: 0.2 to 1.2 ms in the quietest seconds at 4,800
writes/s, and over 1 s when the machine was saturated. A run with high lateness says little about the store.

## One process for all application nodes

A shared clock and history make the checks exact and cheap: a read is compared with the acknowledgement times of its
key's later writes, with no merge of logs. The costs:

- One heap. A collection delays every client at once, so `GOGC` defaults to 400. The heap then grows into untouched pages,
  which took 0.7 s for each GiB here, against 9 ms for touched ones. The runner touches them before the run. The effect of
  either on latency was not measured by itself.
- An application node cannot be signalled. Its kill and pause are approximated by dropping its packets.

Latency samples are kept raw, 16 bytes each, and go into histograms after the run. Histograms during the run would need
to know already whether the write fails later, and when each fault really began and ended.

## Faults

- Partitions use nftables, not proxies: a proxy adds a hop to healthy traffic, and acknowledges packets that a real
  partition would drop. On loopback all processes have one address, so each server runs under its own group ID, which marks
  the connections that it opens.
- SIGKILL loses nothing from the page cache, so `power_loss` shuts down a private ext4 file system without writeback.
- Time namespaces do not shift the wall clock, and Go does not read it through libc, so `clock_jump` builds the server
  with a patched `time` package.

## The other stores

helmsgate-small at half load for 8 s, without faults. One figure for each run; runs minutes apart differ twofold.

| Store and option | Visible p99, ms | Server CPU for each write, µs |
|---|---|---|
| Valkey, `WAIT` before `WAITAOF` (chosen) | 29, 27, 50 | 292, 284, 275 |
| Valkey, `WAITAOF` alone | 40, 23 | 285, 277 |
| Valkey, 4 I/O threads | 43 | 1,442 |
| Valkey, subscribers and reads on the replicas (removed) | 33, 52 | 362, 329 |
| NATS, 4 buckets for each 3 servers (chosen) | 75 | 1,119 |
| NATS, 2 buckets | 68 | 913 |
| etcd | 92 | 1,072 |

No option clearly lowered latency. With `WAITAOF` alone, the last writes of a run wait up to 1 s, and the initial load took
10 s against 5 s. Repeat this comparison on a quiet machine before quoting a ratio.

The first NATS driver got 416 violations from a paused leader and 15 from a partition, most of them lost writes. The driver
had two defects: a direct get may be answered by a replica that is behind, and a returning server may forward a write that
was retried and overwritten meanwhile. With reads from the leader and message IDs, both runs were clean. etcd's driver
fences old connections for the same reason.

Failover of the hottest key's leader at 1,200 writes/s, data in tmpfs, `fault_visible_p99_ms` of one run each:

| Store | Kill | Pause | Partition |
|---|---|---|---|
| Valkey | 1,753 | 2,064 | 2,064 |
| etcd | 304 | 405 | 426 |
| NATS | 8,288 | 9,060 | 9,078 |
