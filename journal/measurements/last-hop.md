# Why large values slowed the last hop

Without cycles, a price's way from its source to a view took 3.8 ms at p99 in `helmsgate-small` at 76,600 writes/s, and 1.1 ms when the other classes' values were small.
No view watches a large value, so the connection was not obvious. **The cause was the benchmark's generator.**

## The trace

Every process stamped each socket write and read with its stream offset, and each write with the bytes that the kernel had not sent yet (`SIOCOUTQNSD`).
Six nodes had 2 CPUs each and the 40 clients 20, on an idle 32-vCPU machine. Times are p50 / p99 in ms, from the start of a write to the end of the read that returned it, in two runs.

| suspect | test | node to client | outcome |
|---|---|---|---|
| None | No cycles | 0.21 / 4.2; 0.17 / 3.6 | The other directions had a p99 of 0.9 to 1.4 |
| BBR's pacing, or slow start after idle | Writes that left bytes unsent | | Under 0.05%. This was my first guess |
| The same | Reno | 0.19 / 3.9; 0.19 / 4.1 | No |
| A small change behind a large reply | The first test again: nothing is queued | | No |
| Garbage collection | `GOGC=2000` | 0.18 / 3.8; 0.25 / 5.0 | No |
| Decoding in the client | The delay precedes the read | | No |
| **The clients have no Go processor** | `GOMAXPROCS=200` in the benchmark | **0.07 / 0.82; 0.07 / 0.76** | Yes |

The generator paces writes in lanes, and takes one lane for each 20 MB/s of values. A lane waits in a blocking `read` of a timerfd, and a goroutine keeps its Go processor in a system call until the runtime's
monitor takes it away. The workload's large values make 19 lanes, on 20 processors. So the goroutines of all clients, whose sockets were readable, queued for what was left. With small values there are half as many lanes.

## The fix

The benchmark raises `GOMAXPROCS` by its number of lanes, for every store. All earlier figures at 76,600 writes/s include this delay, Valkey's too.

It does not raise it to 200. That also lets each ringkv client block in its own `epoll_wait`, as in a process with one client, for a third more CPU in the library. The other stores' clients have no such mode, and would go on sharing one poller.
