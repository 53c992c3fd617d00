# Fewer packets on a slow network

## Problem

On 60 machines a write cost 12.9 TCP packets, two thirds of them deliveries and their acknowledgements, and the packets' own queues were much of the tail. The target was 8.

## The rule

A node follows the median round trip of its clients' batches, less its own batch interval. Up to 2 ms it does nothing. Above that, a connection gets changes at most once in a **gap** of 8 times the
excess, up to 20 ms, and the node's batch interval is at least a sixth of the gap. A change after a pause leaves at once, and a client whose own round trip is short is never paced.
The median moves by a fixed share for each sample: with a mean, one stalled client would pace all others.

The rule cannot tell queues from distance. Across regions, a busy connection waits up to 20 ms for no gain in latency. The excess over the shortest round trip would tell them apart, but it was
only about 3 ms on the machines that gain most, so that was not built.

## Options

`scale/steady-18.json` on 18 storage and 24 load machines with 4 vCPUs and a user-space tunnel, one run of 10 to 12 s each. Machines lost up to two cores to their hosts at times,
so differences in p99 below about 25% mean nothing. Packet counts vary by 2%.

| build | visible p50 / p99, ms | packets for each write |
|---|---|---|
| `64074c6` | 19 / 63 | 13.4 |
| Sources and origins by latency, no gap | 24 / 69 | 13.2 |
| A gap of 4 times the excess | 20 / 62, 20 / 59 | 10.5, 10.4 |
| The same, replies without changes, and no move from a slow source | 23 / 76 | 10.5 |
| The same as the third, with writes sent to the view's source | 22 / 58 | 10.2 |
| 8 times the excess, pulls every 50 ms | 28 / 88, beside a stalled node | 9.5 |
| The same, writes to the source | 22 / 46, 20 / 47 | 9.3, 9.6 |
| 8 times, pulls every 50 ms, batch interval of 3 ms | 28 / 70, beside a stalled node | 8.3 |
| The same, replies without changes | 23 / 46 | 8.4 |
| The same as the one before, writes to the source | 24 / 50 | 8.2 |
| That, with a gap of 30 ms | 26 / 56 | 7.1 |

- Writes to the view's source were my bold guess: a write, its reply and their acknowledgements would ride on the deliveries. They do, but every node then originates for three ranges, and exchanges rose by 40 to 60%. Not kept.
- Slower pulls save about 0.15 packets by their count, and add to the lag. Not kept.
- A gap of 30 ms meets the target, and costs the p99 about what it adds to the gap. Latency comes first.

The defaults that resulted, alternating with `64074c6` on other machines of the same kind and with a new seed:

| build | visible p50 / p99, ms | packets for each write | highest healthy lag, ms |
|---|---|---|---|
| `64074c6` | 21 / 70, 22 / 91 | 12.8, 13.1 | 623, 566 |
| Defaults | 23 / 65, 26 / 57, 23 / 48 | 9.0, 8.8, 8.8 | 265, 179, 150 |
| The same, replies without changes | 24 / 58, 25 / 47 | 9.4, 8.9 | 176, 155 |

So the target of 8 is missed, and the median is about 2 ms higher. Changes in replies save about 0.3 packets, which is near the noise.

One machine with 32 cores pays nothing. `helmsgate-small`, three alternating runs before and after sources and the first gap: p50 1.71 to 1.77 and 1.69 to 1.83 ms, p99 5.8 to 7.7 and 6.1 to 7.3 ms, and 298 µs of node CPU for each write in both.
