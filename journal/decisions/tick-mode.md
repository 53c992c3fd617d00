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
