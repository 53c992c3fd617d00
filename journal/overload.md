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
| Queue | The rest waits in one queue for each connection, served in turn. A request that has waited over 1 s and 8 targets, or whose connection closed, is not run. |
| Window | Each reply tells the client its share of twice the limit. A client that uses less than its share leaves it to the others. |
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
