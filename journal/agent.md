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
