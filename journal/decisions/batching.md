# Batching on a node

## Problem

At `deff221` a node flushed whenever it had output. It used 323 µs for each write at 15,300 writes/s and 88 µs at 76,600, and more than half of that
was system calls and thread wake-ups. A socket write to a sleeping client costs 16 µs on the test machine, and one change of a price is 40 of them.
The targets pull in opposite directions: the lowest latency at 15,300 writes/s, and 40 µs at 76,600, which is less CPU in total than the lower load uses.

All runs are `helmsgate-small --data-share 0.01 --no-faults` for 4 s on a 32-vCPU virtual machine that ran nothing else. Its host was often busy. A run with
more than 3% of steal time is left out or marked, which is why most cells have one run and not three. They guided the design, and
[the performance page](../../docs/performance.md) has the confirmed figures.

## Where to wait

| option | outcome |
|---|---|
| The whole loop sleeps between batches | Rejected on paper: a write passes a loop four times, and would wait each time |
| The feed delays deliveries, as it did | Saves only the deliveries' writes, not the reads, commits and wake-ups |
| **Client sockets are read once in each interval** | One wait for each write. Commits, votes and replies then come in batches by themselves |
| **And written twice in each interval** | Added when views went back to sources that are not the origin, since each source then delivers the batches of three origins |

| commit | interval | writes/s | visible p50 / p99, ms | server CPU, µs | messages |
|---|---|---|---|---|---|
| `1cd18c5` | 0 | 15,300 | 2.5 / 7.7 | 289, 297 | 8.6 |
| | about 4 ms | 15,300 | 4.4 / 8.8 | 199 | 5.3 |
| | 6 ms | 15,300 | 5.6 / 12.4 | 158 | 4.3 |
| | 4 ms | 76,600 | 9.3 / 22.5 | 67 | 1.7 |
| `cb754c3` | 4 ms, output at once | 76,600 | 9.2 / 26.1 | 67 | 1.7 |
| | 4 ms, output twice | 76,600 | 9.5 / 23.6 | 64 | 1.7 |

Holding the output gains little at that load, where the loop's own batches are already long. At 15,300 writes/s and 5 ms it cut socket writes from 4.3 to 3.0 for
each write, and once in each interval to 2.1 (counts, on a busy machine). Once would add half an interval to every delivery, so twice stayed.

## Choosing the interval

My first controller (`eb5f9c3`) kept the loop 40% busy. That was a wrong guess: without batching a loop is 60 to 70% busy at 15,300 writes/s, and with 4 ms it is
75% busy at 76,600. No single busy share separates the two, and the default sat at 4 ms and was slower than `deff221`. The interval now follows the write rate.
The busy share only adds to it above 85%, for slow hardware, and batches that move bulk data do not count. A slow network sets a minimum of one round trip.

## Socket writes on other threads

| variant, at 15,300 writes/s with no interval | visible p50 / p99, ms | server CPU, µs |
|---|---|---|
| 40 clients for each source: on the loop | 2.46 / 7.7, twice | 289, 297 |
| The loop and 3 threads share the list, and the loop waits (`82a4a79`) | 2.29 / 7.5 | 332 |
| 3 threads take the list, and the loop goes on (`e673042`) | 2.25 / 7.6; 2.25 / 8.0 | 340, 343 |
| 13 clients for each source: on the loop | 2.17 / 7.6; 1.92 / 6.4 | 294, 294 |
| The same with 3 threads | 2.42 / 6.4; 2.51 / 7.7 | 356, 368 |
| Polling for 300 µs before each sleep, with the second row's threads (last in `88c9e9c`) | 1.94 / 8.1 | 423 |

I expected the threads to take 0.5 ms off the p99. They took nothing off it. They now run only for a saturated loop, or for 48 or more sockets, where the list takes
longer than a commit. That second case is reasoned, not measured. At saturation the cluster saved 124,500 writes/s with the waiting variant and 127,700 with the
final one (one run each, other changes in between).

## What bounds the p99

In a quiet run a commit took 0.5 ms at p50 and 1.9 at p99, a node's batch 0.08 and 0.65, append to saved 1.2 and 3.5, and the client saw 5.9 at p99.
`/proc/PID/task/*/schedstat` shows the cause. The nodes' threads waited in a run queue for 47% as long as they ran, and the clients' for 70%, while 20 of the 32
CPUs were idle: the test machine's kernel packs threads onto few virtual CPUs. A thread that a socket write wakes often takes the writer's CPU.

| attempt | outcome |
|---|---|
| Servers on CPUs 0-13, clients on 14-31 | 2.06 / 6.2 ms. The waits stayed, at 67% and 50% |
| Each node on two CPUs of its own | The nodes' wait fell to 15%, but the host took 35% of the CPU time, so its latencies mean nothing |
| `GOMAXPROCS=192` for the clients, so that each blocks in its own `epoll_wait` | 2.43 / 8.4 and 2.08 / 6.8 ms: no gain |
| A scheduler slice of 100 or 500 µs for the nodes' threads (`sched_setattr`) | Undecided: 8 runs on an 8-vCPU machine all lost 23 to 38% of their CPU time to the host, and showed no gain |

## What bounds the CPU

At 76,600 writes/s the profile is flat: 41% system calls, of which socket writes are 26, then 14% for proposals and votes with their index updates,
7% decoding, 7% the feed, 5% copying into commits, and 5% allocation and collection. At saturation a write still costs 53 µs, so no interval reaches 40.

Not built: decoding into the commit buffer, so that a value needs no allocation (estimated at 2 to 5 µs); reading and decoding on other threads, which is the next step for capacity.
