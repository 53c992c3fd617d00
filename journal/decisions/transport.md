# Transport and event loop

## Problem

A write crosses client, node, node and client, and a node handles about 30,000 small messages a second on 50 connections.
Protocol code must run one callback at a time. The goals are p99 latency, then CPU for each message.

Length-prefixed frames on TCP were chosen first. In a prototype (one run, 1 KB, ping-pong on loopback) gRPC took 78 µs of CPU
a message and 122 µs a round trip, against 9 µs and 17 µs. This entry is about which thread runs what.

## Method

`BenchmarkChain` sends 15,000 writes a second of 200 bytes, with Poisson arrivals, from 50 connections through two node
processes and back. In its `fsync` variant the second node waits for a group commit, simulated by a 200 µs sleep. CPU is both
nodes together, for each write. Variants ran alternately; figures are the median (minimum-maximum).

The machine, a 32-vCPU AMD EPYC virtual machine, was shared with other jobs and had steal time. **p99 varied between 1.4 and
10 ms for unchanged code, so it separates none of the options below.** CPU and context switches decided.

## Who waits for the sockets

- **Goroutines** (`poller_portable.go`): one reader for each connection runs the callbacks under the loop's lock.
- **Nested epoll**: one goroutine for all sockets, whose epoll descriptor is in Go's network poller.
- **Blocking epoll**: the same goroutine blocks in `epoll_wait`.

CPU in µs, `fsync` variant, 3 runs:

| GOMAXPROCS | goroutines | nested epoll | blocking epoll |
|---|---|---|---|
| 1 | 90 (81-106) | 72 (67-89) | 94 (63-102) |
| 2 | 116 (100-132) | 86 (69-92) | 97 (74-99) |
| 4 | 129 (107-146) | 79 (67-89) | 73 (58-75) |
| 32 | 167 (132-178) | 82 (70-90) | 71 (61-79) |

With 32 processors, goroutines made 2.7 context switches a write and blocking epoll 1.0. A blocked poller holds a Go processor,
which with 1 or 2 the commit's goroutine needs: at 1, p50 was 1,515 µs against 918 µs nested. So a process blocks in at most
one loop for every 4 processors, and nests the rest. Other systems use the goroutines. A node should have GOMAXPROCS of 4 or more.

Wrong guess: an echo benchmark with both ends in one process gave goroutines and nested epoll 25 µs a round trip, and blocking
epoll 163 µs. The first two can run both ends on one thread, which separate processes cannot.

## Each further change, by itself

GOMAXPROCS 8, blocking epoll.

| change | before | after | kept |
|---|---|---|---|
| Yield every 4 ms, so that the runtime's monitor thread does not preempt the poller and then poll (no commit, 5 runs) | 63 (61-66) µs CPU | 58 (55-60) | yes |
| Poll for 20 µs before sleeping (no commit, 5 runs) | 58 µs CPU, p50 236 (205-373) µs | 63, p50 270 (191-314) | no |
| Poll for 1 ms before sleeping (no commit, 5 runs) | the same | 144, p50 111 (95-133) | no; it gains nothing once commits are in the chain (last in commit d02df24) |
| The same with the commit (5 runs) | 72 µs CPU, p50 958 (874-1,326) | 161, p50 941 (860-965) | |
| Start the next commit on another thread when the batch has over 3 writes to make (6 runs) | 73 (69-77) µs CPU, p50 922 | 81 (77-82), p50 950 | no |
| A worker that finds the loop busy queues its completion instead of waiting for the lock (`BenchmarkCompletionOnBusyLoop`, 3 runs) | p50 823-887 µs, p99 2.5-3.5 ms | p50 33-36 µs, p99 68-78 µs | yes |

The last row was a wrong guess that the chain did not show, because its loops are not saturated. `sync.Mutex` lets a running
goroutine retake the lock until a waiter has starved for 1 ms, so a busy poller delayed every fsync completion. `Loop.Call`
still waits for the lock; use `Post` where latency matters.

## Roofline

An unbatched hop needs one `epoll_wait` with a wake-up, one read and one write, and the loop makes only those. Of 50 µs for two
hops, 82% was system time (one run); on loopback a write also pays for the receiver's TCP processing. So the rest of the
transport can gain at most a fifth. Batching is what remains: 256 pipelined 1 KB messages take 3.9 µs each for a round trip. The
lever is fewer batches and fewer connections written in each, which the protocol decides.

## Clock

Lag needs a clock that counts suspend, and a view reads it on every `Get`. `CLOCK_BOOTTIME` is a system call from Go. `Now`
adds to Go's monotonic time an offset that it measures again after each millisecond of running time: 42-46 ns. That clock also
waits for earlier instructions, so the cache misses of successive lookups cannot overlap. `GetTimeUpperBound` uses a bare
`RDTSC` only to test whether a cached bound, 100 µs ahead, still holds: 13-14 ns. A map lookup that misses the cache took
240-382 ns alone, 585-693 ns with `Now` and 200-458 ns with the bound (`BenchmarkClock`, 3 runs). A time cached by a ticker
would be cheaper, but understates lag after the process is paused. A real suspend was not tested, only a simulated offset.

Timers are a heap under one `timerfd`, which is only ever moved earlier. Starting and stopping one among 10,000 takes about 140 ns
and no system call.

## TLS

`crypto/tls` has no non-blocking mode. The handshake runs on a goroutine; afterwards the `tls.Conn` reads and writes memory, and
an empty input returns a timeout error, from which it can resume. TLS therefore adds no goroutine hand-off. With authorization
it costs 74 (72-75) µs against 55 (55-58) µs in the chain. The preamble precedes TLS, at the price of one round trip for each
connection, so that a missing credential or another format version gets its own error on both sides.

## Idle nodes and dead hosts

With 60 idle nodes each used 1.1-1.9% of a core, two thirds of it in Go's monitor thread: after every wake-up the poller blocked
in `epoll_wait` again while holding a processor, and the monitor polled until it had taken that back. A loop with under 1,000
waits a second now waits through Go's network poller. Its epoll descriptor sits inside a second one, so that it can leave that
poller when it is busy.

After a power loss of all nodes, saves resumed 1.3 s after the nodes were back, because a dial to a dead host waited for the
kernel's first SYN retransmission at 1 s. A dial now starts again after 200 ms, with a timeout that grows by half.
