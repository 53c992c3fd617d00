# Sources by measured delay

This replaces "When to leave a source" in [view-failover.md](view-failover.md). [failover.md](failover.md#the-views-backoff) replaces its backoff, and explains the peaks below.

## Problem

On 60 machines, six sources had 57% of the slowest deliveries, and views stayed on them. False hints widened the silence margin to 5 s, and a hold
time of 4 s followed, so one paused node cost its keys 2.4 s. Each move froze the watermark until the new stream had reconciled.

## The rule

A client estimates each source's **delay**: the highest round trip of a batch, or lateness of one, in each 100 to 200 ms. It uses the estimate and the
test for "clearly slower" of the writers ([origins.md](origins.md)). An unmeasured node counts as typical.

| the source | the range moves |
|---|---|
| Is late with a batch by 15 ms plus 1.5 times the next voter's delay, or the mean delay or silence of the client's other sources. A hint waives the 15 ms | At once |
| Is twice that late with a barrier: it reports a lag of 400 ms, or a hint made the client ask for one | Once another voter has completed a barrier first |
| Is clearly slower than the next voter, or asks to be avoided | Likewise, one range of a client at a time |

A hint is only a reason to measure. A move is a hedge: the old stream stays open until the new one has reconciled, and if it was only silent and answers first, the range returns to it.
The first false alarm of a range is free. Each further move makes its timeouts four times as long, and one is forgotten every 4 s.
That one backoff replaces the margin, its decay, the hold time, the hint tolerance and the typical age of watermarks.

Either stream may be behind the other, and nothing orders a record against a key's absence. Two equal streams would need a barrier for each absence. Instead, records of
both count as overlays, for which those rules existed, and the old stream ends at the first absence, large value, reload or new watch. The watermark then waits for the reconcile, as before.

## Results

18 storage and 24 load machines, `scale/steady-18.json`, outages of 5 s, one run in each column. A cell has the p99 of the worst second for the failed node's keys, that of their worst healthy second, and the highest lag, in ms.

| | `64074c6` | first version | final |
|---|---|---|---|
| Pause | 304, 41, 1,708 | 91, 45, 211 | 128, 70, 267 |
| Its return | 99, 41, 841 | 83, 45, 206 | 83, 70, 197 |
| Death with no packet sent | 861, 99, 4,215 | 108, 45, 221 | **332**, 64, 249 |
| Its return | 181, 99, 5,329 | 91, 45, 231 | 140, 64, 307 |
| Kill | | 140, 64, 294 | 70, 70, 164 |

The target of twice the healthy figure is met in 2 of 6 outages, and three more are within 2.4 times. The 332 ms came 4 s after the failure, whose own second had 117 ms; its cause is not known.
A run with a slow disk, a lossy link and a slow link on three nodes did not finish within its timeout, also for an unknown reason. On one machine at 5,000 writes/s, the highest lag was 74 ms in `peak-slow-disk` and 107 ms in `peak-slow-link`. Loss is checked only in the simulator.

## What failed

Simulated. `TestViewsAddLittleTrafficToACongestedNetwork` stalls 1% of all messages for up to 2 s; 72,000 records are due, and 100,800 allowed. The lag test has 400 seeds.

| step | records | seeds with 1 s of lag |
|---|---|---|
| Timeouts from each node's estimate, doubled by each move; the old stream stays until the reconcile | 163,000 to 197,000 | |
| The backoff decays only while the range is reconciled | 147,000 to 167,000 | |
| Return to a source that answers first | 130,000 to 147,000 | |
| Samples at fixed times, so that a stall counts by its length | 117,000 to 124,000 | |
| A late barrier moves a range only after another voter's barrier | 99,000 to 111,000 | |
| A return counts as a move | 87,000 to 92,000 | 19, with up to 60 ms of jitter |
| No return to a source that is clearly slower (dropped) | 107,000 to 113,000 | 15 |
| Timeouts from a short average over all sources (dropped) | 87,000 to 97,000 | 5, with up to 30 ms |
| Timeouts from the other sources only | 89,000 to 108,000 | 0, with up to 30 ms |
| **One free false alarm, then a factor of 4** | 83,000 to 94,000 | 0, with up to 30 ms |

- I expected the overlap to make moves cheap. On a congested network it doubles the traffic, since no reconcile ends. Only the return made it calm.
- An average over all sources includes the one that is failing. With one or two sources, the timeout grew faster than the silence.
- One faulty node **together with** 60 ms of jitter on every link still passed 1 s in 9 of 400 seeds when last tried. The test has that jitter only without a fault.
- A view that is a second behind now asks for no replay, since most of its moves end in a return. That gave 77,000 to 89,000 records in 16 seeds, where 2 of 6 had been over the limit.
- A node spaced its heartbeats by all clients that had ever had a stream. Moves would have raised that from 33 to 100 ms at 400 clients.
- The lag test also found two faults in the nodes. A staged value left out its second voter although the first had a slow disk, and was then pending
  for that disk's commit. And two voters preempted each other's recovery of a large value seven times; a voter now lets the recovery for which it has promised finish.
