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
