# CPU for a write, and the knee

This continues [saturation.md](saturation.md). The aim was 100,000 writes/s on three one-core nodes with a p99 under 50 ms, and 138,000 with `edits.json`.

## Problem

`3bd26bca` saved 100,000 writes/s, but with a p99 of over a second. Its profile was flat, so I expected to remove a third of the work for a record, a percent at a time. That guess was wrong: most of the loss is not in that work.

**A node has two regimes.** With short batches it did 124,000 writes/s at a p99 of 23 ms, for the first second of one run. Once overloaded, the same build stored 94,000 records/s or fewer, and stayed overloaded.
A garbage collection or the workload's burst moves it from the first to the second.

- A collection costs 30 to 60 ms of CPU, and came every 1.5 s at 77,000 writes/s. Go's idle mark workers then take three of a core's four shares, and one stop of the world took 13 ms. In one trace, the slow seconds had the period of the collections.
- A late node makes views move. A move costs the nodes about 10 ms (their time in loads, over the moves), and takes the client's writes along. The worst run had 255 moves in 11 s, and stored 64,000 records/s.
- An overloaded node allocated 74 MB/s, mostly for queued writes, and collected three times a second.

## Where the time goes

An overloaded node on an idle AMD EPYC virtual machine, at 109,000 writes/s and 25.4 µs each, with the first four changes below. The floors are those estimated in [saturation.md](saturation.md#roofline). Go's profiler puts a cache miss on a nearby line, so the rows are approximate.

| µs for a write, on three nodes | measured | floor |
|---|---|---|
| System calls: sends 2.3, receives 1.8, disk 1.0, timers 0.5 | 5.6 | 4.8 |
| Store: append 2.7, with the copy; mark saved 2.2 | 4.9 | 2 |
| Codec, with the copies into send buffers | 2.3 | 1 |
| Feed: finding the watchers 1.0, deliveries 1.1 | 2.1 | 1.5 |
| Checks of a value's checksum and S2 block 0.9, and the frame's checksum 0.3 | 1.2 | 0.7 |
| Paxos, lookups, prefetches, barriers and the rest | 4.3 | 1 |
| Cleaner and checkpoints, without system calls; pulls; reads | 1.3 | 0.5 |
| Allocation and collection | 1.1 | 0 |
| Only in an overload: moves of views 1.5, the admission queue 1.1 | 2.6 | 0 |
| **Total** | **25.4** | **11.5** |

The rows for the store, Paxos and the codec are mostly cache misses: a node streams about 800 KB a millisecond through an L2 cache of 512 KiB, so a record is cold again after its sync.
Profile-guided optimization gains nothing there.

### What 0.5 had added

Three clusters ran at once on a very busy machine, at 30,000 writes/s and in long batches, once. A second run was too starved to use. Each sample of a profile counts for one row.

| µs for a write | 0.4 | `3bd26bca` | with the changes below, except the last |
|---|---|---|---|
| System calls | 8.1 | 7.8 | 6.3 |
| Store | 7.3 | 8.6 | 7.8 |
| Allocation and collection | 1.4 | 2.5 | 1.0 |
| Feed, and moves of views | 5.5 | 5.3 | 4.0 |
| Paxos and admission; codec | 3.9; 3.2 | 3.8; 3.2 | 4.3; 3.4 |
| Checks of values | 2.3 | 1.3 | 1.4 |
| Cleaner and checkpoints | 2.0 | 1.3 | 0.6 |
| The rest | 3.1 | 3.8 | 2.9 |
| **Total** | **36.7** | **37.7** | **31.6** |

So at equal batches 0.5 had added work in the store, and garbage: each pending record took a slab element of the larger header, and each delivered record escaped to the heap. Faster checks and less cleaning hid most of that.
The rest of the 74 against 51 µs at 76,600 writes/s is smaller batches, by which a node buys latency.

## What gained

Figures are from one run each of three one-core nodes on a shared Xeon virtual machine, unless stated. Its steal time varied from 0 to 40%, so the table has counts and shares of a profile, and no times.

| change | gain by itself | cost |
|---|---|---|
| The index owns the memory of pending records, history pages are reused, and one record no longer escapes in the feed | They were 62% of the garbage at 77,000 writes/s. Collections come every 2.3 s at 111,000 writes/s, against 1.5 s at 77,000 | A lookup lends its pending records, so `Store.Get` copies them. Up to 2 MB of spare elements |
| A store may keep 1 GiB of garbage, if that is at most a 32nd of the free space, and a quarter of it between checkpoints | Idle machine, 8 s at 100,000 and 138,000 writes/s: the cleaner moved 240 and 233 MB against 538 and 590. Near the knee, workers fell from 7.8 to 5.1% of the profile, and checkpoints from 1.8 to 1.2% | **No gain above 1.6 GB of values on a node.** Sparse segments are still cleaned at once, so a run reaches its steady state in seconds |
| A bitmap of the slots with a watched key | Map lookups fell from 2.6 to 1.9% of the profile | 8 KiB, and up to 256 KiB of counts |
| The buffers of queued writes stay for a second; a send queue's chunk fits one size class | They were 60% of an overloaded node's garbage, and about 10% afterwards (two different loads) | Idle and queued values share the queue's bound |
| A view moves to an overloaded node only if its source is silent, reports itself, or lags by 400 ms | At 130,000 writes/s offered, 7 moves against 49, and 658,000 records stored against 622,000. With 20% of steal time, 23 moves against 62, and no more records | While the others are overloaded, a source that is slow, or cut off from its neighbors, keeps its views until that lag |
| A due timer wakes the loop through its eventfd | `timerfd_settime` was 1.8% of the profile on the EPYC machine, and 0.1% on the Xeon. Not measured afterwards | |
| Pending records keep their position; prefetches for the origin's own sync and four sequential buffers | The removal of a key's pending records was 0.6% of the profile. The prefetches show no gain beyond the noise | |
| The clients' windows shrink by twice the node's queue | The queue of an overload falls from the whole limit to under half of it (queue model). Two pairs of clusters at once on a busy machine shed 9,000 and 6,000 requests, against 24,000 and 25,000. Of 200 overload seeds, the same one fails with and without it | |

Before the move rule and the last row, 119,000 writes/s had a p50 / p99 of 7 / 216 ms on a quiet Xeon, against 247 / 1,352 for `3bd26bca`, and 100,000 had 6 / 71.

## What did not

| attempt | outcome |
|---|---|
| Profile-guided optimization, again | Records stored in 8 s of overload on the idle machine: 692,000 against 694,000, 737,000 against 749,000, and 752,000 against 731,000. No profile is committed |
| At most 512 KiB of request cost admitted in a batch | Batches fell from 16 to 9 ms at p99, but the windows did not: 865,000 requests were shed against 36,000 |
| `GOGC=130`, and no collection at all | Not decided: the idle machine had 20% of steal time in those runs. It costs 200 MB for each node |
| Hashing a frame while its values are in the cache | Not built. The streaming hasher copies its input, which leaves under 1% |
| A lower priority for the collector's threads | Not built. Goroutines change threads, and a worker can hold the loop's lock |
| No client delay ([tail-latency.md](tail-latency.md)) | At 100,000 writes/s, 704,000 records against 1,013,000, one run each. So the delay stayed for loops with long batches |

### A lower admission target

An admission target of 6 ms in place of 20, with windows that add up to the limit and not to twice that, was better in most comparisons:

| writes/s; steal | as it is: p99, ms; shed requests | smaller windows |
|---|---|---|
| 100,000; 0 to 2% | 71; 0 | 31; 0 |
| 119,000; 0% | 216; 0 | 134; 0 |
| 111,000 on the idle machine; 20% | 4,817; 36,000 | 2,556; 2,000 |
| 130,000; 16 to 20% | 4,948; 68,000 | 2,490; 0 |
| 130,000; 0% against 19% | 2,163; 15,000 | 3,260; 0 |

I did not keep it. The target omits the client's round trip, so after a cut the windows of a client more than about 8 ms away could not grow again (reasoned, not run).
Subtracting the node's queue from the windows has no such cost. With a factor of 4, the queue stayed below the quarter of the limit from which a node pauses for a lagging voter, and that test failed. So the factor is 2.
A lower target that allows for the round trip is the next thing to try.

## Against 0.4

`d7bf7c85` and `0b590d3`, `helmsgate-small --data-share 0.01 --duration 5 --warmup 1 --no-faults`, three one-core nodes, alternating on an idle 32-vCPU EPYC virtual machine. No run had a violation or a failed write.

| offered writes/s | visible p50 / p99, ms | CPU, µs | moves of views | steal, % |
|---|---|---|---|---|
| 0.4, 84,000 | 10 / 44; 13 / 49; 11 / 47 | 28; 31; 30 | 12; 12; 9 | 0; 7; 1 |
| 84,000 | 7 / 106; 15 / 64 | 35; 33 | 24; 3 | 2; 31 |
| 100,000 | 9 / 145; 227 / 999; 9 / 32 | 28; 28; 29 | 46; 35; 0 | 0; 29; 2 |
| 111,000 | 220 / 1,671 | 26 | 83 | 0 |
| `edits.json`, 111,000 | 63 / 778; 524 / 1,475 | 26; 24 | 29; 48 | 0; 25 |

`3bd26bca` had 81 / 1,130 at 100,000 writes/s, in one run of 8 s without steal on another such machine.
Both runs of Valkey at 46,000 writes/s had not ended after a minute, for a reason that I did not find. So this series has no figure for it, nor for 0.4 at 100,000, which was to follow it.

**The aims are missed.** One of two quiet runs held 100,000 writes/s under 50 ms, and it is the one in which no view moved. 138,000 needs under 20 µs a write, and a write still costs 26 with either workload.
The move rule starts only after 250 ms in which most requests waited, so it does not stop the moves that one stall causes at the knee.
At 84,000 writes/s the one quiet run had a worse p99 than 0.4. It made twice as many socket writes, which leaves a node less idle time to recover from a stall. I did not trace that run.

## At the limit

Three one-core nodes on the idle machine, visible p99 of each run in ms. A star marks 7 to 31% of steal time. Builds before 06b5cb97 had 106 and 64* at 84,000 writes/s, 145, 999* and 32 at 100,000, and 1,671 at 111,000 (778 and 1,475* with `edits.json`).
The 106 ms put the client delay under suspicion, so three settings of it ran alternately, six times each:

| the delay starts at a batch of; its gain | 84,000 writes/s | six nodes at 76,600 |
|---|---|---|
| **1 ms; 3** | 52*, 16, 18, 21, 25, 49 | 13.0, 28.5, 6.4 |
| 0.6 ms; 6 | 48*, 17, 13, 83, 27, 45 | 7.7, 7.3, 12.0 |
| 0.35 ms; 8 | 37*, 34, 45, 17, 22, 12 | |

None differs beyond the noise, so the rule stayed. **Three of the six runs at 76,600 had one slow second,** of 25 to 61 ms with no steal, which raised their p99 to 12 to 29 ms. That was not traced. These runs last 6 s, and those of the comparison with Valkey 5.

At 36464798, 100,000 writes/s overloaded the nodes in two of three runs (1,974*, 1,384, 67), and with `edits.json` in all three (1,360, 272, 729). The latter costs 28 to 30 µs a write as well at this rate. Only in a deep overload did it fall to [20 µs](deltas.md#measurements).
