# Loads end only without progress

## Problem

400 clients watched one prefix of 20,000 keys over a shared 1 Gbit/s. All reached `Config.Timeout` together, dropped their keys and began again: after 90 s and 10.7 GB, none had loaded.
One agent never loaded 16 MB over 10 Mbit/s with a `--write-timeout` of 2 s, by `RKV.WATCH` or by `SCAN`. With a long deadline, 100 clients on 500 Mbit/s received 1.74 times the prefix, since each late source was left with 512 KiB in flight.

## The rules

| rule | code |
|---|---|
| A watch fails once none of the ranges that it needs has advanced for its timeout. Records, completed requests and a backlog of the connection all count | `view/load_progress.go` |
| After a source has refused a stream, only a stream that gets further counts. Otherwise one unreadable value would be progress forever | the same |
| A connection is **backlogged** if its reads have ended inside a message for 100 ms. That restarts the timeouts of a read, a listing and a scan's acquisition, and holds the hedge of a page | `eventloop/progress.go` |
| A loading stream stays with a congested source until that is silent for 2 s, or 0.5 s if the range has loaded keys | `isDeliveringLoad` |
| It leaves a source for [an idle link](#a-link-for-each-node), if the client's own has room | `router/load.go` |
| A node keeps 250 ms of a client's loads in flight, 50 ms of them in the network's queues, and 25 ms after repeated retransmissions | `feed/load_window.go` |

The agent passes `--write-timeout` to these rules, in place of a deadline.

## Steps

6 nodes and all clients on one machine whose load average was 20 to 75, with BBR, a queue of 4 MB and packets of 9,000 bytes. One run in each cell: the time until the last client had loaded, and the bytes received
over those of the keys and values. The protocol alone makes that 1.06, so the transfer times are 10.6 and 21.3 s.

| step | 100 clients, 500 Mbit/s | 400 clients, 1 Gbit/s |
|---|---|---|
| 0.4 | 18 s, 1.74, with a long deadline | Never |
| Timeouts by progress, and a backlogged source stays | 37 s, 1.43 | |
| A source inside a message stays too | 19 to 64 s, 1.22 to 1.26, in 5 runs | |
| A window of 250 ms and at least 32 KiB | 12.2 s, 1.18 | |
| Any first load that has records stays | 11.5 s, 1.12 | 58 s, 1.34 |
| Leave a crawling source | | 33.5 s, 1.47 |
| A window of 50 ms and at least 4 KiB | | 27.2 s, 1.29 |
| 25 ms and 2 KiB, and a silence of 4 s | | 23.3 s, 1.09 |
| 25 ms only after a retransmission, and 2 s | | 24.7 and 25.2 s, 1.20 and 1.22 |
| A loss also quarters the window, which starts at 16 KiB | | 23.3 s, 1.13 |
| The same with a silence of 3 s | | 28.6 s, 1.23 |
| **Only repeated retransmissions count** | 11.7 s, 1.13 | 23.8 to 26.5 s, 1.14 to 1.26, in 8 runs at a load average of 100. Once 38 s |
| A watch that has all its records does not time out | | 24, 24 and 29 s, with no failed watch |

The agent now loads its 16 MB in 15.0 s, and scans them in 13.9 s.

## A link for each node

`measure-peak.sh reload` limits each of 6 nodes to 170 Mbit/s, for 400 clients. The values alone need 18.8 s. Without a limit the clients receive 1.12 times as much, with keys and headers, which needs 21.1 s.
Each row is one run on a shared machine, and samples of `tc` showed each link's use.

| step | last client, s | bytes, over the values | failed watches | what the links did |
|---|---|---|---|---|
| Before: leave a source at a sixth of the best rate | 27.3; 41.8 | 1.30; 1.19 | 1; 0 | In the second, one link stayed full for 10 s after the five others were idle |
| Leave for a voter that answers four times sooner than the batches arrive | 24.7; 32.5 | 1.24; 1.43 | 0; 45 | Equally full until the end, in the first |
| A first load stays with a stale source that still delivers | 25.7 | 1.13 | 0 | |
| **The move also needs room on the client's link** | 24.6 | 1.15 | 0 | Full for 18 s, and unequal for 4 |

Three more runs of the last row, on 14 CPUs of that machine, took 23.0, 25.3 and 24.2 s. **In the second, 3 watches failed** after 10 s without progress, which is [traced below](#the-failed-watches).
The second row's run of 32.5 s moved loads 3,600 times after their first records. The nodes' pulls waited in the same queues, so every voter was stale at times, and each move repeated a listing.

A probe alone cannot show which link is full. In the simulator, whose links queue fairly, a client on a slow link left each source in vain, since the other's answer overtook its batches. A probe of the source itself did not help, as that connection is the full one.
So the client's total rate must be under 70% of its best. That replaced the meter of each stream.

## The failed watches

They were reproduced on a starved machine: 53 in one run of 53 s. A temporary log of each failed watch showed that **every voter refused its streams, because its barriers timed out** after 1 s.
Samples of `tc` showed why. Each node's link had a queue of 300 to 440 ms for the first 10 s, and dropped 6,000 to 14,000 packets. The window aimed at 250 ms, and the 25 ms applied only to the connections that had lost packets themselves.
The nodes' pulls wait in that queue. A barrier is up to two pulls, and so passes it four times.

The kernel's smoothed round trip has the network's queues and no wait for a process. So the window now aims at 50 ms of that, and still at 250 ms in all.

| rule | queue after the first 4 s, ms | drops on a link | last client on 14 CPUs, s | beside the old build on starved CPUs, s |
|---|---|---|---|---|
| Before | 240 to 440 for 8 s more | 6,000 to 14,000 | 24.1 | |
| A network queue of over 50 ms counts as loss, for 10 s | 35 to 120 | 200 to 1,400 | 23.6 | Not at once: 51 and 29, against 32 and 51. The links were mostly idle |
| The same, only while that queue lasts | 40 to 100 | 800 to 1,900 | 23.7, 23.2 | 42, 49 and 55, against 34, 43 and 49 |
| **The target is 50 ms divided by the network's share of the delay** | 40 to 200, mostly under 100 | 1,100 to 3,800 | 23.8 | 28, 50 and 26, against 24, 46 and 24 |

The first two rules applied 25 ms to the whole delay, so one late acknowledgement closed the window of a node that was only short of CPU. The last still costs 8 to 17% there, in three pairs that shared 6 CPUs.
No watch failed in the 15 runs with one of the three rules. The old build failed watches in at least 3 of 19, so that alone is weak evidence, and the queue is the stronger one.

**Where the time goes**, from the links' counters in the run of 23.2 s: the values need 18.8 s, and their keys and headers 1.5 more. The batches' framing, TCP's headers and repeated listings add 1.5, for 21.85 s on the mean link.
All links were full for 18 s. The least loaded then ended at 20.7 s, and the last at 23.2. So even equal links would give 1.16 times the values' time, and the goal of 1.2 allows an imbalance of 3%, against the 6% seen.

After an outage of all nodes on starved CPUs, these clients change sources up to 320,000 times, against 60,000 on idle ones. They then need 10 to 86 s instead of 3 to be current, and one pair of runs at a load average of 190 reached the limit of 120 s. That is so with and without this change, and was not traced.

## What failed

- **Keeping every source that delivers bytes made the storm slower.** `ss -ti` showed why: after a burst of losses BBR took the link for a policer, and held a few connections at 50 to 140 kbit/s on an idle link. Leaving them too early had been hiding that.
- **The waste was not mainly the bytes in flight.** Each move lists the range's versions again, a tenth of its size here, and most moves followed TCP's backoff under a loss of 40%. So the cure was less loss. Resuming a listing at its last key would remove that cost too, but needs a cursor for the keys before it.
- **A window of 25 ms at all times** was the best here. It would give 2 KiB for each round trip to the reconcile of a node that is only short of CPU, so it needs the evidence of loss.
- A silence of 4 s failed 2 and 3 watches of 400: two silences and a reconnect pass 10 s.
- Up to 5 watches of 400 then failed just as they completed. A starved process got the last records and its timer in one batch, and found no unfinished range whose progress could count.
- Keeping a partial load for the retry was not built. A load that fails now has made no progress for a whole timeout.

## Limits

The read of one key is hedged even while its large value arrives. An `Adopt` whose first listing takes over `Config.Timeout` repeats the unfinished ranges once.
A client that has never received faster stays with a slow source.
