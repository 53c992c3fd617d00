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

## The generator's lateness

Lateness is part of every latency, and was 1.3 ms at p99: half of the 2.5 ms that the whole write should take. `helmsgate-small` at 15,300 writes/s on an idle
32-vCPU machine, 6 s runs, all listed. "Scheduler" is the median CPU time of Go's scheduler and collector, in µs a write.

| how a lane waits for its next write | lateness p99, ms | visible p99, ms | scheduler |
|---|---|---|---|
| timerfd through Go's network poller (before) | 1.35, 1.41, 1.29 | 9.8, 7.9, 7.5 | 175 |
| The same with 3 times the lanes | 1.32, 1.32, 1.29 | 7.4, 6.9, 7.0 | 185 |
| **A blocking read of the timerfd** (chosen) | 0.61, 0.53, 0.50 | 8.8, 7.7, 6.7 | 146 |
| The same as a raw system call that keeps its P | 0.61, 0.60, 0.65 | 7.1, 7.6, 7.7 | 186 |
| The same with 3 times the lanes | 0.58, 0.61, 0.55 | 6.6, 7.8, 7.5 | 190 |
| Spinning, which adds 235 µs of CPU to each write | 0.57, 0.51, 1.04 | 10.0, 10.6, 22.3 | 175 |
| A blocking read on a locked `SCHED_FIFO` thread | 0.16, 0.14, 0.22 | 18.1, 15.0, 12.1 | 137 |

We first suspected that a lane was still busy with the previous write. More lanes changed nothing: the delay was in the network poller, which all
40 clients share. The remaining 0.5 ms is probably the kernel's run queue, since real-time priority removes most of it. That priority doubled the visible p99, so
it would improve the lateness figure and spoil the measurement. Locked threads have a second cost: a server's parent-death signal fires when the
*thread* that started it ends, and one run lost all six servers that way.

The generator's own CPU is split from the library's by the stacks of a CPU profile, which every run now takes. It is about 60 µs a write at this
rate, for 7.7 deliveries and 13 local reads that are each compared with the expected bytes.

## Slow hardware

Our kernel has neither netem nor dm-delay, and a delay of one system call would miss io_uring and the peers. So a slow disk is a loop device over a FUSE file,
and a round trip is a TUN device that holds each packet. The FUSE server is in the benchmark's process, which once hung for good: it ended with a volume still
mounted, and its exit then unmounted that volume and waited for the server, which was itself. The outer process now keeps the mount namespace alive.

## One harness

`ringkv dev`, its tests, promisecheck and the benchmark start processes and allocate ports through `internal/localcluster`. promisecheck kept its proxies at first, since the
benchmark's nftables rules need root. It [now uses those rules](one-harness.md).

## The quorum check around a promotion

`saved_without_quorum` must allow a write once a spare has become a voter, so it counts the voters of the samples around each write. Samples began every 200 ms, and
the check was believed to miss only that interval. It missed up to 1.7 s: `ringkv status` waits for a paused node, so a sample that began at 9.02 s ended at 10.49 s, and showed a promotion of 10.3 s.

Two changes close that. A save whose key has no quorum in the last sample makes the benchmark read the ring from the running nodes at once, which takes 2 to 9 ms and needs no controller.
And a sample that ends after that one no longer counts for the write. Polling faster was rejected: it loads the nodes in every two-node fault, and still leaves an interval.

With a planted client that acknowledged every write at once, on 8 nodes, both rules judged the same three runs:

| writes reported, and the last one | run 1 | run 2 | run 3 |
|---|---|---|---|
| periodic samples | 211, 8.85 s | 341, 10.47 s | 183, 8.86 s |
| with a read after each save | 595, 10.44 s | 561, 10.56 s | 520, 10.33 s |

Eight runs of the real client, with two or more nodes stopped, had no violation. What remains is the round trip of that read, and up to 3 s while another fault fetches the placement for its
target. The other stores keep the periodic samples alone.
