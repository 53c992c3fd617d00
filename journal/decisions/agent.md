# The agent's RESP server

## The library

redcon is the best-kept RESP server library for Go. Its server and readers do not fit: they buffer a whole command whatever
length it declares, so an oversized argument can be neither bounded nor discarded, and a handler cannot see its connection close.
The agent uses redcon to encode replies and to parse inline commands, and reads the array framing itself.

## Goroutines for each connection

The agent must read ahead while a command waits, for two reasons: to discard the queue of a closed connection, and because a client
may write a long pipeline before it reads. Two designs were built.

1. A reader goroutine parses commands and passes them to an executor (commit 53a30b6).
2. One goroutine reads and executes. A second one reads bytes ahead only while the first waits for the cluster, or has been blocked
   in a send for 10 ms. This is the current design.

valkey-benchmark 9.1 on a Unix socket, 1 KB values, 10,000 keys, `GOMAXPROCS=32`. Three alternating runs each, on 32 cores with a load
average of 60 to 130, so only ratios mean anything. The cells are the server's CPU in µs for each GET.

| | two goroutines | one goroutine | valkey-server |
|---|---|---|---|
| 1 client | 104, 88, 116 | 47, 54, 146 | 28, 33, 107 |
| 50 clients | 98, 92, 81 | 91, 81, 79 | 12, 11, 11 |
| 50 clients, pipelines of 16 | 8.9, 8.0, 8.5 | 8.4, 8.3, 8.4 | 1.9, 1.9, 1.8 |

The guess was that the handoff between goroutines explained the whole gap. It explained about half of the cost for one client, in two
runs of three, and little for 50.

## GOMAXPROCS

The rest was mostly the Go scheduler, which wakes an idle thread for each ready connection. Thousands of GETs a second, then CPU in
µs for each; the median of three alternating runs, at a load average of 59 to 71:

| | 1 | 2 | 4 | 32 | valkey-server |
|---|---|---|---|---|---|
| 1 client | 15, 38 | 19, 34 | 17, 35 | 19, 34 | 27, 16 |
| 50 clients | 54, 15 | 45, 23 | 43, 28 | 25, 69 | 42, 12 |
| 50 clients, pipelines of 16 | 181, 4.4 | 284, 4.7 | 464, 5.1 | 280, 9.6 | 332, 2.1 |

4 is the best overall, and leaves the machine's other cores to the zone servers.

## Writes

With `GOMAXPROCS=32`, 50 clients got 5,300-6,700 SETs a second from the agent over 6 nodes, and 29,000-35,000 with pipelines of 16.
One unreplicated valkey-server with `appendfsync always` gave 8,900-13,500 and 88,000-95,000. It writes one copy and the cluster
writes three, on the same disk, so this is a bound and not a comparison of equals.

## The memory limit

`--max-bytes` covered the view and the replies. Every other buffer had a bound for each connection or writer, and the product of those bounds
with the number of connections was the real limit. The known figure, 70 MiB under a limit of 32, came from the mildest load. Peak resident MiB of a real agent under
`--max-bytes 32MiB`, one run each on a busy machine. An idle agent has 20, of which 17 are pages of the binary.

| load | before | after | what held it |
|---|---|---|---|
| 16 open transactions of 28 MiB | 1,827 | 60 | A pool for commands, and a command limit of a quarter of the whole |
| 32 connections pipeline 4 MiB writes | 1,015, and 76 of 192 refused | 100, none refused | A pool for incomplete writes, which waits instead of refusing |
| 16 connections send 30 MB and read nothing | 744 | 32 | A pool for input that is read ahead |
| 4 connections pipeline acquisitions of 4 MiB | 305 | 71 | A pool for pending replies |
| 150 MiB of commits under a prefix, while the agent is paused | 177 | 60 | Staged records count, and the prefix is dropped for them |
| 32 connections track 30,000 keys each | 148 | 63 | A pool for key sets, which discards the largest |
| 16 connections read sparse 1 MiB values | 147 | 84 | Values that are being decoded count |
| 240,000 new keys are written | 131 | 64 | The writer's cache of versions follows the limit |
| 150,000 small keys are read | 90 | 62 | The collector's limit |

Under 256 MiB, reading 600 MB of values went from 516 to 288, and the 4 MiB writes from 1,100 to 363.

One pool for all buffers would deadlock: input that was read ahead is freed only by running the command that waits for memory. Partial commands can deadlock within their own
pool too, so one connection at a time may overdraw it. Waiters first polled in no order, and 3 of the 192 large writes starved for 5 s; they now queue.
Reserving a write's bytes until its future completes was rejected, because coalesced writes hold no value, and a short outage would have filled the pool with bytes that do not exist.

The collector's limit costs CPU once the agent is full: 1.2 to 2.6 times as much in these loads. A fixed limit would make the collector run without pause when uncounted memory,
such as that of thousands of connections, exceeds it. So it follows the live heap, in place of the agent's use of `limitHeapGrowth`.

## The default state directory

It was `$XDG_STATE_HOME/ringkv`, so an agent exited if the binary was in that parent. It is now `ringkv-agent`, as in the systemd unit. Moving the released
directory's files was rejected: it may be a mounted volume, and a rollback needs them there. It stays in use where it exists.
