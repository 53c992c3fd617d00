# The client's wake-ups

## Problem

At 15,300 writes/s the client library cost 235 µs for each write, and Go's scheduler 145 µs more. A profile put only about 31 µs in the write
side's own code, of which compression was 6 µs. The rest was the read side, socket calls, and waking threads: one to take the write, one for a
hedge timer that was no longer needed, one for each message that arrived, and, since [callbacks](callbacks.md) left the loop, one for each batch of them.

## Changes

| change | how |
|---|---|
| The caller sends | `PutAsync` runs the batch itself if the loop's lock is free, at most once in 100 µs. A tick's burst therefore costs its caller one send. |
| No stale timer | The loop moves an operating system timer that nothing needs and that is due within 10 ms. |
| The callback goroutine polls | While it has nothing to run, it waits for messages itself. Before it runs user code, it hands the sockets to a standby goroutine in Go's network poller, with one `epoll_ctl`. A callback that blocks thus delays nothing, and one that returns at once has woken nobody. |
| Pooled values | A write allocates only its `Future`: 1.1 allocations for each `PutAsync` of 3 KB in a steady stream. |

`helmsgate-small` on an idle 32-vCPU machine, 40 clients in one process, three alternating runs of 5 s, with the nodes batching at about 4 ms.
The figures are µs for each write. Each row adds to the one above. Visible p50 was 4.2 to 4.4 ms in all of them.

| variant | library and scheduler | nodes |
|---|---|---|
| Before | 339, 343, 340 | 190, 187, 185 |
| The caller sends | 325, 324, 310 | 189, 195, 186 |
| No stale timer | 320, 306, 320 | 186, 186, 192 |
| Every callback goroutine blocks in `epoll_wait` | 277, 278, 274 | 213, 209, 206 |

A blocked thread holds a Go processor, so the last row released it through `runtime.entersyscallblock`. On 8 cores with 20 clients that variant cost
10% more instead, and on 32 cores it moved 20 µs to the nodes, whose sends then each woke a thread. It was not kept. Only as many loops block as a quarter
of `GOMAXPROCS`, which covers the usual process with one client. In the others the callback goroutine waits in Go's network poller. On 8 cores, with
20 clients and 3,800 writes/s, that took library and scheduler from 500, 501 and 502 µs to 466, 479 and 499, and visible p50 from 2.5, 2.7 and 2.2 ms to 2.2, 2.5 and 2.1.

## The whole client

The goal of half the library's CPU time was missed. On 8 cores, with 3 nodes, 20 clients and 7,700 writes/s, library and scheduler cost 257, 237 and 255 µs for each write
at commit `deff221`, and 249, 274 and 265 µs at `7932d61`, in alternating runs. The client now receives about a tenth more messages, since nodes no longer delay
deliveries, and it runs callbacks off the loop. Its profile is flat: system calls are 30% of the process, and the write side's own code about a tenth.

## Not built

| idea | why not |
|---|---|
| Hold writes to batch them | At 76,600 writes/s a client sends 320 writes/s to a node, so even 4 ms would join only 1.3 of them (computed). |
| Several outstanding writes for each key | About 3% of price writes wait for an earlier one, for half a round trip on average (computed from the Zipf distribution). |
| A cheaper codec, or none for small values | Compression is under 3% of the client process. |
| Futures from a slab | It saves about 0.1 µs (estimated), and one retained future would keep its neighbors alive. |

## Does sending from the caller cost the tail?

With it, the benchmark's generator was 1.1 ms late at p99 instead of 0.6, and on a busy machine turning it off took the visible p99 from 7.8 to 5.7 ms in one
pair of runs. That was noise. On the idle machine, three alternating pairs of 10 s:

| | visible p50, ms | visible p99, ms | generator's lateness at p99, ms |
|---|---|---|---|
| **The caller sends** | 1.92, 1.86, 1.84 | 6.9, 6.7, 6.2 | 1.09 |
| The caller wakes the loop | 2.13, 1.91, 2.00 | 7.2, 7.4, 8.5 | 0.75 |

The delay only moves from the caller to the loop, and grows.
