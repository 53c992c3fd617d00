# A client that the game loop polls

## Problem

A zone server paid 340 µs for a write and its deliveries, half of it in wake-ups and socket calls. `SetTick` batches only deliveries, and left 205 µs.
A program that sends the same messages once in a tick, and does nothing else, needs 26. The target was 60.

## Design

`Client.Poll(nextPollDelay)` runs one batch on its caller: input, then timers, then the queued writes. It then **parks** the loop. The sockets are in a nested epoll instance that
one system call stops watching, and the only timer is for the moment at which the next poll is overdue. `eventloop.TickSchedule` holds the rule, which the simulator runs too.

| the loop runs as usual | since otherwise |
|---|---|
| From 1.5 times the announced delay, or 150 ms, until the next poll | A stalled game loop would lose its leases |
| From an eighth of the shortest lease | A lease may be as short as 100 ms, and each renewal waits for two polls |
| While a blocking call is open, except a long poll | A `Get` on the game's thread would wait for a poll that cannot come |
| While a socket has a backlog, or a large value is in transit | It would advance by one window in a tick |
| While writes wait for a window, or behind a write of their key that they cannot replace | [Their queue would grow](../bugs/writer/poll-queues-commits.md) by all that exceeds one round trip in a tick |
| While a stream of a view reconciles | [A failover would take seconds](../bugs/view/polled-view-reconciles-by-ticks.md) |

Lag needs no rule. It is computed from the clock when an item is read, and a watermark that waits in a socket only makes it higher.

| option | why not |
|---|---|
| The library wakes itself at the phase of `SetTick` | It needs no call, but a write made just after that phase waits a whole tick, and game loops drift |
| A mode in `Config` | The C configuration cannot grow, and a client must also work before its game loop starts |
| `Poll` calls `SetTick` | A loop that drifts would send a message to every source in every tick |
| In C, a poll on the game's own thread | No thread of the host runs Go code ([c-library.md](c-library.md)), so `ringkv_poll` waits for the library's thread |

## Results

The runs of [router.md](router.md#the-tail-under-faults) at 15,300 writes/s, with a tick of 33 ms. Medians and ranges of three. The client's time is that of the library and the runtime, with the wake-ups of the game loop.

| | client, µs a write | nodes, µs a write | visible p50 / p99, ms |
|---|---|---|---|
| No tick | 446 (423 to 449) | 374 | 1.0 / 3.3 |
| `SetTick` | 217 (216 to 229) | 311 | 17 / 34 |
| And `Poll` | **136** (125 to 138) | 157 | 40 / 68 |
| The same with no cold read and no new watch | 78 (75 to 80) | 122 | 44 / 96 |

**The target of 60 is missed.** The workload makes 0.4 blocking calls for each write, which cost 58 µs: each needs a send and two wake-ups of its own, and the floor has none.
The rest is spread thinly. In a profile on a busy machine, encoding values, applying deliveries, handling replies and sending took 10 to 13 µs each.
Without blocking calls a write waits for two polls, so its p99 is three ticks. The C library's CPU time was not measured.

## What failed

- The wait for a poll counted as a batch's transit time, by which a node sends early. Simulated, it reported 20 ms on a link of 0.3 ms, and each report would have moved the
  delivery earlier. A parked batch now counts as arriving after the last transit that was really measured, but not before the previous poll.
- In the first version every batch sent the queued writes. The workload has three cold reads in a tick, so a client still sent four times in each.
  Reads now overtake those writes, and a polled client writes to its views' sources. Together, on a busy machine: 129 to 116 µs for the client, and 203 to 146 for the nodes.

## A second attempt at 60 µs

**It is missed again: the changes save 5 to 10%.** The guess was that wake-ups and system calls still dominate. They do not: the kernel had 21% of the load process's CPU time. The rest is
the library's own code on cold caches, since each of 40 clients runs for a few microseconds, 140 times a second.

| change | by itself | kept |
|---|---|---|
| A blocking read waits in `ppoll` on its own thread, for up to 5 ms, and handles the reply there. Any other batch ends that wait, and the poller takes over as before | For each write, `epoll_pwait` fell from 2.43 to 1.08 calls and `epoll_ctl` from 0.57 to 0.02. Go's scheduler fell from 18 µs to 12. Context switches stayed at 2.2: the thread that Go's poller woke had run the caller too | Yes |
| A parked batch no longer forgets that the timer is armed | With the row above, 0.6 fewer calls of `timerfd_settime` | Yes |
| `Watch` leaves the queued writes to the poll, as `Get` does | 0.3 fewer messages for a write, and about 10 µs less on the nodes. The visible p50 rose from 36 to 39 ms to 38 to 46, since fewer writes leave early. The p99 is the same | Yes |
| A blocking call grows its goroutine's stack once, before the batch. The workload starts a goroutine for each read | Copying stacks fell from 5.2 µs to 2.5, in one profile each | Yes |
| Callbacks wait for the poll | Nothing above the noise, and `OnDone` came at 66 ms at p99 instead of 50 | No. `ba3fe27a` has it |

The calls are counts of `perf stat` over 2 s, and include the generator's 1.05 calls of `timerfd_settime`. The times of single changes were measured on a machine whose host took up to a quarter of its CPU time, and are within its noise.

| library and runtime, µs a write | before | after |
|---|---|---|
| An idle 32-vCPU machine, three alternating runs. "After" still held the callbacks | 130, 124, 116 | 125, 118, 104 |
| Its nodes | 175, 172, 173 | 170, 156, 153 |
| 14 reserved CPUs of a busy machine, two runs under `perf`. The first "after" still held the callbacks | 102, 98 | 95, 88 |

What remains, of 68 µs in a profile on a busy machine: applying 4.5 deliveries 10, sending 5, the scheduler and the collector 7, encoding a value 5, submitting it 5, handling its reply 5, the reads' own code and waits 9,
receiving and decoding messages 5, and the workload's local reads 3. The floor of 26 has no reads, no compression and no view. A client that decompressed a value only when it is read, and applied a tick's changes in one
pass over all sockets, might save 5 µs (an estimate). Nothing that we found would save half.
