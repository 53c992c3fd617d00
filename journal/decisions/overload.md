# Overload

## Problem

A spike of 12 times the base rate for 5 s stopped three nodes on one core for 88 s, and grew one from 0.2 to 3.7 GiB. A node took 65,536
proposals, and each client sent up to 1,024 requests to each node. Proposals waited longer than their timeout and than the recovery delay, so
the work was done, reported as unknown, and done again. Without a quorum each of 10,000 keys retried by itself: 212 MB/s from a client that
sent 9.5 MB/s when healthy.

## Design

The backlog belongs in the client. There a write costs no node anything, can be withdrawn, and coalesces with later writes to its key.

| part | rule |
|---|---|
| Cost | A request counts 4 KiB plus its value. Values above 64 KiB are a class of their own, so they never hold up small ones. |
| Limit | A node keeps open what its measured throughput finishes within a target: twice the base latency plus 20 ms. |
| Queue | The rest waits in one queue for each connection, served in turn. A request that has waited over 5 s and 8 targets, or whose connection closed, is not run. |
| Window | Each reply tells the client its share of twice the limit. A client that uses less than its share leaves it to the others. A window at most doubles what has recently arrived. |
| Waiting keys | They wait by range, with no timer. The writers of one client take turns. |
| Backoff | A voter that refuses gets one probe for each backoff, for each range and size class. Deletes therefore pass a full disk. |
| Hedges | They need room in the window, which waiting keys take first. A failover from a node that answers after all is charged to the budget. |

## Choosing the limit

No constant fits. Helmsgate's rate with 400 ms commits needs about 14 MB open. On a third of a core the same 14 MB is half a second of queue.
The difficulty is that high latency may be a queue, which a lower limit removes, or a slow disk, where a lower limit only costs throughput.
Three origins also meet at each voter, so the queue may be a neighbor's. All figures here are simulated, with the queue model of
`admission_test.go`: a path of 10,000 writes/s and 1 ms, and the longest latency of a client with one write outstanding.

| rule for "the path has become slow" | result |
|---|---|
| The lowest latency of the last seconds (reasoned only) | Under lasting overload that includes the queue, so the target doubles with each period. |
| A cut to a third left the latency unchanged | Right for one node: 26 ms. With three nodes on one resource, 526 ms: one node took the others' queue for its base. |
| The same after two cuts | 451 ms. The guess that the neighbors only needed time to cut was wrong. A queue that is still growing shows a short latency to its first requests, so the reference was too low. |
| The same with the reference from Little's law | 53 ms. But a disk that slowed to 100 ms kept the limit just above its floor for good, at 638 of 2,500 writes/s. |
| A probe: triple the limit, and see whether latency rises | 251 ms, because a round after a cut had one sample, and a neighbor's probe raised the reference. |
| Chosen: the same, with a full latency of samples, and the lower of two rounds as the reference | 26 ms for one node, 47 ms for three. A disk that slows to 100 or 800 ms reaches full throughput within 20 round trips. |

One weakness remains. If a disk slows to 30 ms at the moment when an overload starts, a probe overshoots the path's capacity and is taken back: the
model saved 52% of its capacity until the overload ended. The base latency follows a disk that slows at any other time.

The first windows summed to more than the node's queue. Clients were refused, retried at once and were refused again, 418 million times in one
simulated run. The sum now fits the queue, and a refusal shrinks the window to what the client has outstanding.

## What the queue model missed

The model has no socket buffers, links or hedges. Real processes, and the simulator with finite hardware (`ringkv-sim -overload`), found these.
A share is the records saved during a spike of 10 times capacity, over that capacity.

| finding | change | by itself |
|---|---|---|
| Bursts raised the limit to 32 MiB, where it stayed. The node's own queue counted as base latency. | The limit decays to three times what is useful. The base rises only under a light load. | A quiet writer's p50 beside 256 outstanding writes for each client: 230 ms to about 100 ms. |
| With a slow CPU the queue was in the socket buffers. The limit was never reached, so it never fell. | A window at most doubles. | Almost nothing: shares of 0.78 to 0.88 became 0.75 to 0.90 (simulated). |
| The same | A request says whether its client has a backlog, which counts as reaching the limit. | Shares of 0.90 to 1.01; lag 2 to 4 s became 0.3 to 0.5 s (simulated). |
| A probe that waits behind writes makes its node suspected, and failovers from a suspected node were free. | They are charged too, once the node answers. | Hedges of one client in a spike: 294 to 64 (simulated). |
| A write needs two voters, so the third never recovered from a stall. It missed proposals and resynced. | An overloaded origin pauses for it, for at most a tenth of the time. | Highest lag with 10 KB values: 2.1, 2.4 and 3.4 s became 1.0, 1.1 and 1.3 s. Records/s: 25,000, 25,200 and 19,600 became 22,700, 22,200 and 20,300. Kept, since visibility is the main job. |
| When commits slowed to 400 ms under a normal load, the cuts before the probe delayed writes by 23 commit times. | A request that is slow under the usual load raises the target at once. | 4.3 commit times (simulated). On real processes with 80 ms flushes, the worst second's p99 fell from 3.1 to about 1 s. |
| That rule also fired on a congested link, and one seed did not recover in 50 s. | It needs a slow commit as evidence. | The seed recovers in 20 s, which is its backlog. |
| Requests expired after 1 s, were refused, and crossed the slow link again. | They expire after 5 s. | Shares rose by up to 0.08 (simulated). |

Two attempts on the start of a spike at 10 Mbit/s failed. Freezing the windows while latency is above the target raised the worst shares a little, and cut a slow
disk's throughput to 40%. Refusing failovers to a node that has not answered lately changed nothing. There the first windows of 12 clients and their hedges
are several seconds of the link, so the first 4 s of a spike save as little as 15% of capacity. The cluster then recovers at full speed.

With 400 ms flushes on real processes, p99 still reached 10 s. The first guess was the limit, and raising it at once changed little. The cause was in the log:
a frame ended at 1 MiB, so a disk that serves flushes in turn stored less than the load. A frame now grows to 8 MiB while a commit is slow. A commit then took
two flushes instead of four, and save p99 was about 5 s, which is two proposals of a create (one run each, on a busy machine).

## Real processes

| scenario | before | after |
|---|---|---|
| The spike above: time until lag is under 1 s | 88 s | at the first check, after 2 s |
| Largest node during it | 3.7 GiB | 0.42 GiB, with its cache |
| One of 6 ranges has no quorum: client traffic | 212 MB/s | 8 MB/s, with 6 retries/s |

## Timeouts in the client

The hedge delay was capped at 1 s, learned only from phase 2, and rose by an eighth for each sample. With slow commits, phase 1 was therefore hedged
until its attempts preempted each other. It now learns from both phases, and adopts a latency at once when two round trips in sequence exceed
the delay, which one stall cannot cause. A request's timeout is at least four hedge delays, plus time for the large values ahead of it. A large value
is repeated only when its node is suspected. An estimate of the link's speed was built first and removed: a staged value also waits at its origin.

## The start of a spike on slow hardware

Eight of the first 200 overload seeds failed. We had blamed the clients' first windows and hedges. A timeline of limits and queues showed that the node was the cause.
It had seen a queue of 400 ms seconds earlier, and learned nothing: only a load that reached the limit could cut it, and an idle limit returned to 4 MiB, which is
several seconds of a 10 Mbit/s link. The figures are simulated, and each row includes those above it.

| change | effect |
|---|---|
| Two rounds above twice the target cut the limit, reached or not. For 30 s it then grows only under a backlog, and start windows share it | Shares of seeds 22, 44, 59, 68: 0.74, 0.46, 0.42, 0.15 became 0.79, 0.90, 1.07, 0.72. Seed 57 passed, but its measured capacity fell by a quarter |
| A raise is at most three times what the throughput justifies | No share changed by over 0.01 |
| A slow disk grants an idle client its share, not the whole total | No gain: seed 48 went from 0.92 to 0.84 |
| A probe during which latency falls is taken back. It had taken the end of a load for a slow path | Seed 68: 0.72 to 0.90. Seed 22: 0.79 to 0.86 |
| After congestion, the limit decays to the throughput | Mixed: seed 22 fell to 0.73, and the lag of seed 68 from 4.1 to 1.4 s |
| A probe does not triple the part of the windows that waits | Seed 22: 0.85 |
| An exchange ends at 32 KiB, not 128 | Seed 199: 0.67 to 0.97. We had guessed the pause for a lagging voter; removing that changed nothing |
| Congestion is judged against the base target, since a disk's own queue raises the other | The quiet writer of seed 48: 1.6 to 0.7 s |
| A disk is stalled only while no commit ends | Seed 192 no longer demotes a slow disk with a backlog |

Seeds 1 to 200 now pass. Of 201 to 400, which we had not looked at, one fails: it was 366 by a share of 0.7498, and is now 361, unexplained, by a quiet writer's 2.4 s on slow CPUs.
Seed 39 already passed before these changes.

These rules need a recent queue as evidence, and the simulator's capacity measurement gives them one. A first spike after 30 quiet seconds still starts from the idle limit, and is not tested.
The cost: for 30 s after congestion, 1 to 2% of a normal load waited briefly at the limit. `helmsgate-small` at 23,000 writes/s on three nodes, alternating: p50 of 5.4, 5.1 and 3.1 ms became
4.9, 4.4 and 3.0, and p99 of 17.0, 15.4 and 7.6 became 15.2, 12.8 and 15.0.

On real processes with 10 KB values, six alternating pairs saved 8, 23, -2, 11, 9 and 13% more in the spike. The highest lag in a spike fell from 3.7 to 1.0 s. The share still ranged from 0.74 to 1.03,
because the best closed loop of 2 s varies by a third between runs. With 1 KB values on one core, 22% of one capacity phase was the kernel clearing new pages, against 6% in its spike.

With 1 KB values, some runs did not recover within 6 s: a quiet writer took hundreds of milliseconds, and the lag passed 11 s. That was one run of four before these changes, and two of three with the rule
for slower disks below. After we restricted that rule to latencies above 250 ms, it was none of five. We did not capture such a run with a profile, so the cause is unknown, and may remain.

## Flushes of 400 ms

Six nodes, 4,800 writes/s, all disks slow for 17 s. The benchmark's disk serves flushes in turn, so a commit takes 0.8 to 1.7 s. Steal was 2 to 3%, and 9% in the second row.

| build | recoveries | retries | save p99 of the worst second, s | highest lag, s |
|---|---|---|---|---|
| Before | 4,133; 3,086 | 5,504; 4,964 | 10.0; 14.5 | 17.8; 17.6 |
| A commit time is remembered for twice its length, with the changes above | 82 | 285 | 8.4 | 17.7 |
| Also: no cut below the throughput from before the fault (the second run with the 250 ms restriction) | 0; 0 | 119; 86 | 5.6; 10.2 | 14.9; 17.3 |
| Diagnostic only: the second row with segments of 128 MiB | 0 | 1,246 | 10.1, and 3.2 once steady | 7.4, and 3.4 once steady |

Timeouts followed the longest commit of the last 1 to 2 s, so a longer commit was forgotten before the next ended. They fell to their minimums, and recoveries preempted
healthy writes. The simulator showed it once its disk could serve flushes in turn. There, too, cuts let the backlog grow without end when slow flushes became slower: a save took 5.8 s, and now 2.5.

The lag is not cured. The last row points at segment turnover. A new 16 MiB file takes several syncs in sequence, probably as long as the load needs to fill one, so that the log waits for files.
Barriers then take 2 to 8 s. Views change source when the fault starts, and a trace showed their reconciles waiting for up to three barriers in sequence. Sharing one sync
among several new files is the next step. It touches the full-disk reserve, and was not tried.

## Measuring the disk instead of guessing

This replaces the probes, the congestion mode and both slow-disk modes above (last in `64074c6`). With 400 ms flushes under 8,000 new keys a second on three real nodes, a save took
6 to 9 s at p99, and overload seeds 419 and 462 saved 75 and 74% of capacity. The log now reports the time of its last commit with at most 256 KiB in flight. The limiter keeps a
throughput, and its limit is that times the target: three such commits or twice the base latency, plus 20 ms. A slower disk therefore raises the limit at its first commit.

The limit was only one of four causes. The others, found in a simulation of that load:

| cause | change |
|---|---|
| A neighbor's credit of 8 MiB returns after its commit, which capped an origin at 7 to 10 MB/s | Credit grows with the disk's latency, up to 4 times |
| A new log file took two syncs in sequence, so files came at 20 MB/s | Spare files are allocated beside the assignments, while space is ample |
| A neighbor that was only flushing was suspected, and clients moved their requests. Moved phase 1 requests preempt each other | The silence allowed includes two commits of the node's own disk. A node reports its running commit too |
| A window doubled once in each slow round trip | The first window grows with the disk's latency |

With the limiter alone the slowest simulated save took 10.8 s. With all four, which were not measured one by one, it takes 2.3 s: two flushes for the first window, and two for each phase.
On real processes and a busy machine the p99 was 1.9 and 2.5 s with the client's newer choice of origins, and 3.2 and 7.4 s with the older, whose hedges then did the harm.

A path can also become slow where no disk shows it. After a cut the load is limited, so the base latency never rose again: with 40 ms more round trip, the queue model stayed at 2,100 of 10,000 writes/s.

| rule (all simulated) | result |
|---|---|
| At a limit of up to 2 or 4 minimums, adopt the latency as the base | A 10 Mbit/s link is always there, and its queue became the base: 2 and 5 of 100 seeds failed |
| The same, only below the usual throughput | One noisy round was enough: seed 497 saved 67% |
| **The same for four rounds in sequence** | Seeds 401 to 500 pass |
| Also estimate throughput from the open cost, since slow disks save in bursts | Too high at the start of a spike: a quiet writer waited 11 s in the queue model |
| Adopt the latency of any unlimited round near the usual throughput | Seeds 48, 446 and 488 failed |

A loaded disk with slow flushes gets no small commit, so a change from 400 to 800 ms went unseen, and cuts let the backlog grow. Comparing each commit with the last one of its size noticed it on
one node of three. Above 250 ms, which no lack of bandwidth explains, every commit now counts.

## A limit that the path has never shown

At `31cfe1d`, 3 of overload seeds 1000 to 1299 fail. In 1052 and 1276 the disks write 4 MiB/s, and the quiet writer waits 2.4 and 2.6 s at the start of a tenfold spike, where 2 s are allowed.
The limiter starts from a rate of 196 MB/s, and lowers it only when latency passes the target. Background writes make such a disk's latency look like 30 to 50 ms, so the target is never passed,
and the spike fills a limit of up to 32 MiB. A burst on a disk with slow flushes needs that same optimism. None of these was kept (all simulated):

| rule | quiet writer in 1052 and 1276, s | cost |
|---|---|---|
| A limited round caps the rate at 2 to 8 times its throughput | 0.6, 1.1 | Saves take 2.4 and 6.8 s after flushes become slow, where the tests allow 1.2 and 4 |
| The same, from the larger of that and the usual throughput | 0.6, 0.8 | A burst of new keys on 400 ms flushes takes 4.4 to 5.9 s, against 2.8 |
| The same with a factor of 8 | 0.9, 0.8 | 3.5 to 4.2 s |
| The rate decays by a quarter in each limited round | 1.9, 2.6 | No gain: limited rounds are rare before a spike. 3 of 300 seeds still fail |
| Only time that a sync's size cannot explain raises the disk's latency | 1.0, 1.9 | The limit stayed as high, so the gain is probably chance; lag rose to 2.8 s in 1276 |

Seed 1196 has one disk with 400 ms flushes and two links of 10 Mbit/s, and saves 63% of its capacity in the spike.

A trace of the limiter then showed another cause. A round lasts at least its mean latency, so on such a disk the first cut came 1.3 s after the first slow reply, and the clients' windows had doubled twice more.
Now one reply that is later than the target lowers the rate at once, to twice the open cost for each second of its latency. The quiet writer's latency over the first 60 seeds with 4 MiB/s disks and no large values:

| rule | median, s | highest | failing seeds |
|---|---|---|---|
| None | 0.75 | 3.45 | 15, 132, 446 |
| A larger first window only above 100 ms of disk latency | 0.69 | 2.92 | 132, 269 |
| The immediate cut | 0.50 | 1.17 | none |
| Both | 0.51 | 0.89 | none |
| The cut, only while a request waits | 0.62 | 2.01 | none |
| **The cut, never below twice the usual throughput**, so that one outlier on a jittery network costs nothing | 0.50 | 1.31 | none |

With it, 2 of seeds 1000 to 1299 fail: 1018 (2.11 s against 2.04) and 1196. Both have that one slow disk beside two slow links.
