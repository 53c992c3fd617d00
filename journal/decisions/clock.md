# The clock behind lag

## Problem

A source turns the start of its last barrier into a time on the client's clock, by adding its own elapsed time to a reading that the
client sent up to 1 s earlier. That allowed for rates that differ by 0.1%. chrony slews `CLOCK_MONOTONIC` and `CLOCK_BOOTTIME` by up to
8.3% by default, so a view could understate its lag by about 80 ms, four times a healthy lag.

## Options

| option | result |
|---|---|
| Allow 10% on each side | Up to 200 ms more on every healthy lag, and failover delays derive from lag. Rejected by arithmetic |
| No extrapolation: the watermark echoes a reading that the client sent before the barrier began | Needs no assumption on the node's clock, but lag grows by the interval between readings. A reading each 20 ms is 50 more messages a second on each connection. Rejected |
| Read `CLOCK_MONOTONIC_RAW` for every time | Go reaches it only by a system call, and the loop reads the time several times for each write |
| **Correct the monotonic clock from the raw one, once in each millisecond** | Chosen. One more system call in each millisecond in which the clock is read |

[assumptions.md](assumptions.md) had rejected the last one, because an offset that can fall seemed to need a lock in `View.Get` to stay
monotonic. That was wrong. A correction has a known expiry, so the highest reading that it allows is known too; the next correction
publishes that as a floor, and a reading is `max(monotonic + offset, floor)`: three loads of one cache line that changes once in a millisecond.

The slew within one interval remains, at most 0.11 ms for each reading, so every measured duration gets a fixed allowance of 0.25 ms.

The first version loaded the expiry after it had read the monotonic clock. A thread preempted between the two would apply a later offset
to an earlier reading, with an error of a tenth of the preemption. Found by reading; the order is now reversed.

## A second line of defense

Each batch carries the source's estimate of the client's clock. If that is ahead of the batch's arrival, the client moves the watermarks
back by the difference. Before, it only capped them at the arrival, which hid the replica's own lag. With any fault of either clock, the
error of the extrapolation is now at most the transit time of one batch.

## Evidence

Half of the simulator's seeds run the production clock over modelled oscillators (0.045% off) and slews (10% either way, changing
every 200 ms on average). With the correction removed (`clock-follows-slew`), seed 459 was the first to violate P5.
