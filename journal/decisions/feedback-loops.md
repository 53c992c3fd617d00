# Feedback loops

**Status in 0.5: 48 loops, after one was deleted.** [The manual](../../docs/feedback-loops.md) lists them, each with the effect of disabling it. The [earlier list](#the-list-of-04) had 32,
and the review of that release counted 19. Most of the difference is scope: the new list also has the controller, relays, the agent, cleaning, deltas and exports, and counts a contended writer's backoff.
I expected to delete five or more. Seven had no test that failed without them, and no recent run that showed their gain. But a scenario of a few lines showed a gain for each, and those are now tests.

## Method

A copy of `dc432409` got one switch for each loop, and a testify that printed both sides of each comparison. The tests of the loop's area then ran with and without it.
The delivery gap, the blocking poller, anchor sampling and the bulk share keep the figures of their own entries, and were not timed again. The first three are of earlier builds.

| loop | what replaced it |
|---|---|
| Admission limit; client window | 4 MiB each |
| Neighbor credit; timeouts; suspicion; hedge delays; relay timeout; hot key interval | The minimum |
| Second voter of a large value | No wait |
| Expiry rate; expiry takeover | No window, at the same highest rate; always 1,000 keys |
| Transfer rate; export rate | 256 MiB/s; no pacing |
| Pull size; paced fetches; cleaning; load and send slices | The minimum |
| Bulk window; load window; scan window | A window that never shrinks |
| Tick lead; source timeout; pass time | Zero for the measured time |
| Origin; hedge target | The slot's voter; a hedge of every late write |
| Anchor renewal; pipeline depth | Half of the anchor's size; 4 MiB for each read |
| All others | The rule never acts |

## The client delay

[It made](tail-latency.md#the-batch-interval) clients wait for up to 3 ms once a loop's batches took over 1 ms. Its only evidence was one run of its predecessor, from before the write path stopped making garbage.
Three one-core nodes with data in a tmpfs, visible p99 in ms:

| load | with it | without |
|---|---|---|
| 107,000 writes/s offered, on an idle machine, two clusters at once | 4,112, 3,490, 1,892, 1,786, 4,358, 3,375 | 4,981, 3,228, 4,391, 2,425, 2,851, 3,064 |
| The same, thousands saved in a second | 99, 102, 105, 107, 104, 100 | 102, 104, 105, 104, 104, 103 |
| 96,000, alternating on a busy machine | 2,851, 766, 418 | 5,014, 717, 2,621 |
| 84,000, the same | 449, 393, 18 | 59, 22, 26 |
| 35,000 from 1,500 clients, the same | 481, 1,991, 7,668 | 2,802, 354, and one run that the series' time limit ended |

It was better in 7 of 14 pairs. Near saturation the runs differ tenfold, so a small gain could hide there. But the delay counted from the start of a batch, so it did nothing once batches took 3 ms.
**Deleted** in `33767283`. `batch_interval_seconds` no longer includes it, so its alert moved from 0.003 to the batch time that had given that value, 0.002.

## The seven without evidence

Simulated. A range covers four seeds.

| loop | scenario | with it | without |
|---|---|---|---|
| Neighbor credit | Values of 20 KB, flushes of 400 ms; of 150 ms | 41 to 42 MB/s; 100 to 106 | 23 to 25; 46 to 65 |
| Expiry rate | 100,000 expiries on links of 10 Mbit/s: slowest write | 92 to 103 ms | 354 to 369 ms |
| Expiry takeover | 300,000 keys, of which one voter has later deadlines: last expiry | 7 to 10 s | 21 to 22 s |
| Transfer rate | A move between CPUs that copy 100 MB/s: the slowest write of the median 100 ms; the move | 7 ms; 4.0 to 4.4 s | 14 to 32 ms; 2.5 to 3.4 s |
| Paced fetches | 13 MB over round trips of 1, 5 and 80 ms | 0.13, 0.70, 12 s | 0.19, 0.96, 22 s |
| Send slices | 1,000 watchers, with 30 ms of other work between two slices | 181 ms | 962 ms |
| Tick lead | One-way delays of 0.5, 2 and 5 ms: the age of a value at its tick | 4, 5, 8 ms | 14, 50, 47 ms |

Paced fetches had [an earlier comparison](scale.md) on real machines, from before transfers took over the large copies.

## The weakest that stayed

| loop | result |
|---|---|
| Affinity | Six pairs at 76,600 writes/s, two clusters at once. p50 with it 7.1, 14.3, 4.2, 5.0, 4.5, 6.2 ms; without 1,376, 14.3, 4.9, 7.0, 4.8, 6.3. p99 860, 324, 40, 24, 30, 34; and 3,850, 287, 38, 40, 36, 49. The CPU time was equal, so its [3 to 4%](saturation.md) is gone. Polled clients use it too. It is the next to delete |
| Admission pause | Values of 10 KB far past capacity, three alternating runs on a busy machine. The highest lag was 1.7, 1.9 and 1.0 s with it, and 1.6, 1.9 and 3.7 without. Voters fetched 68 to 148 MB instead of 163 to 209. The simulator's overload tests pass without it |
| False alarms | With 60 ms of jitter, views moved 199 to 209 times instead of 620 to 658, and beside stalling CPUs 836 to 937 times instead of 1,448 to 1,494. The simulated latency was equal, but the simulator charges little for a move |
| Hedge delay | With a fixed 2 ms, the simulator showed hardly a difference, since the comparison of the voters decides. On processes with a round trip of 10 ms, the p99 was 29, 49 and 37 ms with it, and 67, 67 and 44 without |
| Send slices | With 1,500 clients on processes, p99 60, 69 and 46 ms with it, and 77, 67 and 58 without. Batches were short there, so only the test shows its gain |
| Expiry rate | It slows the expiry on slow links from 1.9 to 5 s. On a slow disk the slowest write took 1.2 s instead of 1.6, and on a slow CPU 57 ms instead of 20, one seed each |
| Second connection | 1.7, 2.3 and 2.5 s with it, and 4.2 and 3.0 without. In a third run without it the tool could not connect to two nodes, which was not traced |

## Noticed, and not changed

- **A disk that becomes slow as a heavy load starts costs throughput.** I guessed that it is not measured. The log takes its latency only from syncs with at most 256 KiB in flight, or once it has seen 250 ms. With flushes of 150 ms that began with the load,
  the simulated cluster saved 9 to 30 MB/s. After 2 s of light load on the same disks it saved 100 to 106. That cause is from the code, and was not traced. My first test of the credit had this start, and passed for one seed of four.
  **Traced later, and that guess was wrong:** the latency is right within 0.5 s. But the log counts its disk as slow only after a wait of 20 ms, and until then ends each frame at 1 MiB. A burst in that time queues about 48 MiB of such frames,
  of which a flush takes at most 4. Syncs wait for 3 s, requests time out, and admission cuts its limit from 32 MiB to 0.26, from which it needs up to 6 s more. Links of 10 Gbit/s halve the duration.
  The first 3 s save 0 to 9 MB/s in three seeds, against 73 to 96 after a light load. With `isDiskSlow` always true they saved 97 in one seed, so joining the queued frames would probably fix it. It is a known issue: `TestLoadThatStartsAsDisksSlowDownKeepsItsRate`.
- Hedging every late write lowered the simulated p99 beside one slow link from 10.9 to 7.0 ms, at no cost in six overload seeds. It also sent 2,500 hedges for about 7,000 writes on long links, where the comparison sends none.

## The list of 0.4

"Today" below is `e6870e07`, shortly before that release.

A review of `64074c6` counted sixteen loops that steer traffic, and did not list them. This list was made by reading both versions, so a small rule may be missing.

**Definition.** A loop is a rule that adapts a rate, a limit, a delay or a choice from measured times, rates, sizes or backlogs. A row is one adapted quantity, however many rules set it.
Not counted: backoff after a failure, fixed windows and timeouts, and work that is no traffic (cache sizes, cleaning, prewriting, checkpoints, sampling, placement).
That is finer than the review's count, so only the two columns compare.

**Result: 29 at `64074c6`, 32 today:** 4 were removed and 7 added. Several that stayed have simpler rules, but the total has grown.

| adapted quantity | at `64074c6`, from | today, from | code, under `internal` |
|---|---|---|---|
| Admission's limit | Throughput, latency, probes, three modes | Throughput, latency, disk latency | `replica/admission/limit.go` |
| A client's window | The limit and its peak cost | The same, and disk latency | `replica/admission/admission.go` |
| Timeout of a queued request | Target latency | - | |
| Admission's pause | A voter's used credit | The same | `replica/admission/pause.go` |
| A neighbor's credit | - | Disk latency | `replica/disk` |
| Request timeout and recovery delay | Peak sync and proposal times | The same | `replica/paxos/timeouts.go` |
| Wait for a large value's second voter | The first one's time | The same, and sync time | `replica/paxos/staging.go` |
| Suspicion of a neighbor | Its mean wait | The same, and disk latency | `replica/peer/liveness.go` |
| Report of the node's own disk | The neighbors' sync time | The same | `replica/disk` |
| Rate of expiries | - | Open proposals, disk latency, round trip | `replica/paxos/expiry.go` |
| Expiry of other voters' keys | Their backlog | The same | `replica/paxos/expiry.go` |
| Rate of transfers | Clients' write latency | The same | `replica/antientropy/pacer.go` |
| Whether a transfer omits values | The share that was needed | The same | `replica/antientropy/transfer.go` |
| Whether a transfer has its own connection | - | Its rate | `replica/antientropy/transfer.go` |
| Size of a pull's reply | The puller's backlog | The same | `replica/antientropy/source.go` |
| Paced fetches in flight | Round trip | The same | `replica/antientropy/batch.go` |
| Size of a paced comparison | Round trip | - | |
| Overlap of commits | Commit latency with and without it | - | |
| Size of a frame | The age of the running write | Disk latency | `storage/wal/timing.go` |
| Batch interval, and today the cycle | Write rate, busy time, the nodes' round trip | Write rate, the clients' round trip | `transport/pacer.go` |
| Use of sender threads | Busy time and fan-out | - | |
| Whether a poller blocks | Its rate of waits | The same | `transport/poller_linux.go` |
| Bulk window | Round trip | Round trip and the path's rate | `transport/bulk_window.go` |
| Size of a load's slice | The time since the last | The same | `feed/load.go` |
| Lead of a delivery before a tick | Transit time | The same | `feed/pacing.go` |
| Delivery gap | - | Median queueing delay | `feed/pacing.go` |
| A write's origin | Health levels | Each node's latency | `writer/route.go` |
| A write's hedge delay | The 90th percentile | The same | `writer/hedge.go` |
| Whether to hedge a write | A budget, and false failovers | Each node's latency | `writer/hedge.go` |
| Interval of a hot key's records | - | The 90th percentile | `writer/extension.go` |
| A scan's window | - | Value sizes | `writer/scan_window.go` |
| A read's hedge delay | Mean and deviation of reads | The same | `view/call.go` |
| Timeout of a silent source | Late batches | Each source's delay | `view/delay.go` |
| Timeout of a suspected or stale source | Mean age of watermarks | Each source's delay | `view/monitor.go` |
| Damping of a view's moves | The widened silence margin | The lateness of its last false alarm | `view/monitor.go` |
| Choice among sources that answer | - | Each source's delay | `view/monitor.go` |
