# Fewer packets on a slow network

## Problem

On 60 machines a write cost 12.9 TCP packets, two thirds of them deliveries and their acknowledgements, and the packets' own queues were much of the tail. The target was 8.

## The rule

A node follows the median **queueing delay** of its clients: the round trip of a batch, less its own batch interval, above both 1.5 ms and 5/4 of the shortest round trip that TCP has seen on that connection.
A busy connection's first change then waits for a **gap** of 32 times that delay, up to 17 ms and up to 250 µs for each client. A reply takes the waiting changes along, and a change after a pause leaves at once.
The node's batch interval is at least a fifth of the gap. The median moves by a fixed step for each sample: with a mean, one stalled client would pace all others.

So a fast network, distance alone and a few clients cost nothing. [The second rule](#the-second-rule) has the reasons. The first had a gap of 8 times the median round trip above 2 ms, up to 20 ms, counted from the last delivery.

## Options for the first rule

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

## The second rule

The first rule sent 8.9 to 9.4 packets for each write on 60 machines, and made busy connections wait 20 ms across regions for nothing. I counted each socket write by its messages,
and the acknowledgements by `ss`, on 18 storage and 24 load machines (`46ee4b1`, 9.35 packets).

| packets for each write | |
|---|---|
| Deliveries, of which 0.32 shared a packet with a reply | 3.36 |
| Pure acknowledgements from clients, about 0.6 of them for a write's reply | 2.22 |
| Writes; their other replies | 1.00; 0.75 |
| Reads; their other replies | 0.27; 0.12 |
| Proposals; votes; the origin's sync; pulls and their replies | 0.28; 0.23; 0.22; 0.15 |
| Pure acknowledgements from nodes | 0.35 |
| Heartbeats; stream requests; credit; lag reports; the rest | 0.13; 0.06; 0.05; 0.03; 0.13 |

A delivery costs 1.65 packets with its acknowledgement, so only fewer deliveries can reach 8. One run of 7 or 8 s each; the two series had different machines.

| build | visible p50 / p99, ms | packets |
|---|---|---|
| **First series:** `46ee4b1` | 16 / 34 | 9.35 |
| A gap of at most 10 ms; 30 ms | 15 / 32; 17 / 42 | 11.1; 8.9 |
| A batch interval of 0; 6 ms | 16 / 35; 19 / 38 | 10.4; 9.3 |
| **Second series:** `46ee4b1`, twice | 14 / 35; 13 / 32 | 10.7; 10.7 |
| Distance from the shortest of the node's own samples, factor 16 | 13 / 35 | **13.6** |
| The same, with the loop in cycles of the batch interval | 11 / 37 | 14.3 |
| Factor 48; and a gap of 20 ms | 13 / 35; 14 / 39 | 12.7; 11.8 |
| Factor 48, a gap of 14 ms, cycles | 13 / 35 | 12.0 |

- The shortest of one sample a second was 3.5 ms, where TCP had seen 1.7 ms: a sample includes 1.25 ms for clock drift. Most nodes then saw no queue. Hence TCP's figure.
- A gap that follows the delay is the worst of both. The slowest nodes had the longest gap and made the tail, while the others sent the packets. The p99 was the same with 9 and with 14 packets. Hence the steep factor.
- A gap from the first change adds the wait for that change, 7 ms here, to the period but not to the longest wait. By calculation, 17 ms sends a fifth fewer deliveries than 20 ms from the last one, for the same p99.
- Cycles saved 10% of the node's CPU time and 0.2 packets between nodes, and a paused node's return was slower (83 against 38 ms). Not kept.
- Leaving a byte unread would stop Linux from acknowledging every second delivery. It works only with jumbo frames, and delays loss recovery. Not built.
- One relay for each client would replace 20 connections by one, but the relays need 20 sources each, and add a hop. Not built.

| cost | first rule | second rule |
|---|---|---|
| One machine, 15,300 writes/s, p50 / p99 of 3 runs (steal time) | 2.0 / 6.7 (6%), 1.7 / 6.0 (1%), 2.1 / 9.0 (10%) | 2.3 / 10.8 (11%), 1.9 / 7.4 (4%), 2.2 / 8.3 (9%) |
| The same machine, 76,600 writes/s | 6.7 / 13, 6.3 / 12, 6.5 / 12 (0%) | 9.1 / 21 (23%), 7.0 / 13 (3%), 8.8 / 19 (21%) |
| A shared machine, 76,600 writes/s, in the opposite order | 8.6 / 29, 8.2 / 26, 9.3 / 28 | 9.1 / 31, 7.9 / 28, 8.3 / 25 |
| `peak-slow-link` (10 Mbit/s) at 5,000 writes/s: the node's keys in their worst second, one run | 43 | 36 |

The second row looks like a cost, but follows the steal time, and a trace at that rate showed a gap of zero throughout. The simulator's 32 overload seeds pass.

On 60 machines, every node had the full gap, and a write cost 8.06 to 8.20 packets in four runs, so **the target of 8 is still missed by 1 to 3%**. TCP's shortest round trip was 1.3 ms in the median.
Clients had 24 sources where 20 would cover the ring, since they leave slow ones. The first rule did not run beside it at that size, so "no loss in p99" rests on the calculation above.
