# Catching up in bulk

## Problem

Replicas must converge within 30 s of a ten-minute pause, which is 4.5 million writes. With every key distinct, `deff221` took 71 s with
300-byte values and 90 s with 3 KB. Under load a returning node could fail to finish at all, and a learner that restarted began again.
`verify` took over 8 minutes for 10 million keys. The receiver's loop was the limit: each key was named three times, fetched,
and inserted into two ordered sets.

## Design

The source streams its saved records in the order of its files. The existing comparison still follows, and decides when the copy
is complete. So a transfer is only an optimization: it may miss or repeat anything, and resuming needs no exact position.
The planted bug `transfer-skips-resync` shows that the comparison is needed.

| a transfer | how |
|---|---|
| Skips what the node has | It covers only the keys that changed after the node's last cursor in that source's log. Without such a cursor, the source sends keys without values for as long as the node already holds them |
| Needs no retained log | It runs in rounds, each for the keys that changed during the one before |
| Resumes | After a lost connection or a new epoch it continues at its position in the files. After a restart or a change of source, it skips as above |

## Small values: each step

An empty or paused node, 3 million keys of 300 bytes, on an idle 8-vCPU virtual machine with the sources in a tmpfs.

| change | seconds | limit afterwards |
|---|---|---|
| Stream in file order, insert key by key | 23.5, 25.2 | Ordered inserts (35 to 50%), page faults, checkpoints |
| Sort and merge the ordered sets on workers, pool the buffers, postpone checkpoints. Measured only together | 7.8 to 9.0 | The receiver's loop |
| Split the merge of a large set | 7.6 to 8.4 | The gain is within the noise |
| Encode keys, headers and values apart, and reuse the source's buffers | 7.0 to 8.0 | The receiver's loop |

Streaming alone gained little. The receiver's index was the cost.

## Large values

10 KB values ran at 650 to 796 MB/s there, 36 to 46% of the disk's limit. Both loops are busy copying: one connection carries the
range, and each value passes through the socket and the log's buffer on the loop. A bulk window of 2 MiB instead of 512 KiB gained 12%, and was not adopted.
More unanswered requests gained nothing alone. Reaching 80% of a 2.9 GB/s disk needs
several connections, and appends off the loop. That is not built.

## Pacing

7,500 writes/s of 3 KB during a copy of 10 KB values, one run each.

| baseline for the p99 of saves | MB/s | visible p99 before, during, ms | verdict |
|---|---|---|---|
| A decaying histogram | 495 | 3.9, 18.5 | An earlier overload stayed in the baseline |
| The lower quartile of recent intervals | 85 | 8.8, 13.6 | Noise that the copy did not cause kept it at its floor |
| The same, with a tolerance that grows if the floor does not help | 152 | 2.6, 4.8 | 35 GB would take 4 minutes (extrapolated) |
| The same, with twice the tolerance below 400 MiB/s | 291 | 3.7, 6.4 | Chosen |

## `verify`

It read the values range by range, in an order that is random on disk. Each node now scrubs its files once, in file order.

## Results

[secondary-runs.md](../measurements/secondary-runs.md#catch-up) has them. The targets were 10 s for 300-byte values, 500,000 keys/s for an empty node and
80% of the disk for 10 KB; all three are missed. A handoff of a real 35 GB range was started once, and cut off by my own time limit on the run.

## A connection of its own

On an idle 32-vCPU machine with all three nodes on one disk, 3 KB values ran at about 570 MB/s. The source's loop was 83% busy: 1.0 s of each 3 in socket writes, and 0.7 s in copies.

| option | result |
|---|---|
| The receiver borrows a chunk's values from the frame, and the source keeps its read buffers | Kept. It removes a copy, a pool and the source's page faults. Not measured alone |
| A bulk window of 2 MiB, and the insertions of slot and owner sets divided among three jobs | Dropped. Together, 4.5 million keys of 300 B took 11.0 s with them and 9.9 s without, one run each |
| Encode on a worker, and write fragments from the frame | Not built. The socket writes and TLS would stay on the loop |
| **A second connection, served by goroutines** | Chosen. The source's loop encodes a chunk, and the receiver's appends it |

Only replies use that connection. Requests stay on the link, so identity, epochs and timeouts are unchanged, and its loss after any reply ends the link. It has no delay-based
window, so a transfer takes it only after it has run faster than the pacer's floor. A slow path keeps the bulk stream.

## The comparison after a transfer

With 10 million keys on a node, one that returned from a pause had its transfers done after 30 s and voted after 90 s. Some 39,000 purged keys made every slot differ. That started
a second transfer, which listed every key, and then a comparison of 128 keys for each round trip.

A second transfer now needs missing keys. The comparison sends 4 pages of 1,024 keys at a time under writes, and 8 without, and hashes each key in place.
With 1.5 million keys, of which 131,000 were purged, the node voted after 5.5 s instead of 23.7 s, under 7,500 writes/s on a busy machine (`ringkv-catchup -steps purged`, one run each, at the same time).
The two changes were not measured apart.

## Results with both

Single runs on a 32-vCPU machine. "Before" had the borrowed values, but neither the second connection nor the new comparison, and its loops did not yet run in cycles.

| step | before | `1fe789a` |
|---|---|---|
| 4.5 million keys of 3 KB, one disk | 30.1 s | 17.2 s |
| 4.5 million keys of 300 B, one disk | 9.9 s, idle | 11.5 s at `0681b4c`, busy. The idle run did not end in its 7 minutes, on a starved host, and is void |
| 35 GB handoff, source killed | 91.5 s; p99 2.4, then 9.4 ms | 67.9 s; p99 2.3, then 4.3 ms |

The target of 20 s for 3 KB is met, and that of 10 s for 300 B is missed. The receiver's event loop is the limit: it inserts each key into the index, and copies each value into the log.
The handoff, at 516 MB/s, met its targets of 180 s and of twice the healthy p99, though its worst second had 17 ms. The receiver's memory was to stay flat,
and rose from 0.2 to 0.79 GB as the 3.5 million keys arrived. The replicas were identical afterwards.

The pacer's preferred rate fell from 400 to 288 MiB/s in the same step, so the gain in p99 is not that of the connection alone. In both 3 KB runs the rate
fell by half or more near the end. In the second the disk's time for a write rose from 0.3 to 2.5 ms then.

## Recent keys

The pipelined comparison still scanned every slot that differed, and under load nearly all do. At Helmsgate's size a slot has 3,050 keys. It differs in a write in flight, in a tombstone that only one voter has
purged yet, or in the dozen keys that were purged during a pause. A return paid for this as a learner, again while joining, and again when the voters first compared with it. So did the periodic comparison.

| option | outcome |
|---|---|
| Keep tombstones while a replica is away | Rejected on paper. Voters purge up to 10 s apart, so at the pause a third of the slots already differ. It would also keep deletes from freeing a full index |
| Send purged keys in the transfer | Rejected on paper. It covers the learner, but not two voters, nor writes in flight |
| An invertible sketch of each slot, kept on every write | Rejected on paper: a cache miss more on the write path, and 4 KB for each slot |
| Scan faster | It would stay proportional to the keys held |
| **List the keys that are likely to differ, and compare the digests without them** | Chosen. It adds no work to a write |

The source lists its purgeable keys, those that changed after the follower's cursor, and those that it purged while the range lacked a voter or had a learner. The follower also leaves out its own purgeable keys.
A slot whose other keys have equal digests is done. The lists are only hints: a slot that still differs is scanned as before, as after a restart of the source, which forgets what it purged.
The decision for a transfer now follows this step, so that tombstones alone start none.

| case | before | after |
|---|---|---|
| 3 million keys, 131,000 purged, `catchup --steps purged`; one run each, at the same time on a busy machine | 3.5 s | 1.4 s |
| `TestReturnAndPromotionFindPurgedKeysWithoutPages` | 531 pages; 269 with all but the list of purged keys | 0 |

We had assumed that a fresh copy equals its source. But a transfer carries no promises, and a hedged prepare leaves one above the saved record of a few keys in a thousand. With 1,000 keys in a slot,
a handoff scanned nine tenths of them again. The source now adds such keys to its list as it sends them. In the run with [200 million keys](../measurements/full-size.md), the four receivers that we looked at sent
0 to 81 requests for pages, where a scan takes 1,600. Carrying the promise in the transfer would have needed another message.

## Memory, and the results with the new index

A receiver's peak was its index, the cache of 126 MB, and about 250 MB of garbage that the collector was allowed to leave. A transfer makes about 100 bytes of garbage for each key.

| limit on garbage | peak after 4.5 million keys, of which 532 MB are the index | visible p99 of `helmsgate-small`, ms; at 5 times the load |
|---|---|---|
| 256 MiB, and at least 25% of the heap | 893 MB, one run of a draft of the new index on a busy machine | 7.6, 7.8; 18.9, 19.1 |
| 16 times the heap that a collection scans | Dropped: the runtime's figure for that includes the garbage itself | |
| **64 MiB, and at least 10%** | 797 to 802 MB | 6.9, 7.0; 18.2, 19.6 |

The CPU time for a write was the same. A third pair of latency runs lost 70% of its CPU time to the host, and is left out.

At `37e713a` with that limit, 4.5 million keys of 300 B took 5.9, 6.2 and 7.1 s, against a target of 10. The gain is probably that of the index whose leaves sort on demand.
With 3 KB they took 19.0, 19.9 and 21.8 s, so one run missed the target of 20. That is slower than the one run of `1fe789a`, and the two were not run side by side.

| 35 GB handoff at `847b391`, source killed | seconds | visible p99 before, during, and in the worst second, ms | peak, MB |
|---|---|---|---|
| Run 1 | 50.2 | 2.5, 6.9, 18 | 645 |
| Run 2 | 63.9 | 2.4, 7.7, 19 | 645 |
| Run 3 | 50.0 | 2.2, 4.1, 12 | 643 |

The index is 418 MB of that peak and the cache 126. The rest was about 80 MB after a fifth of the copy, and 100 MB at its end.

**Two of the three runs missed the target of twice the healthy p99**, with 2.8 and 3.2 times. Most seconds had 3 to 4 ms, and a few had 15 to 19. We suspected the more frequent collections,
but in alternating runs with 10 GB, `GOGC=100` gave 6.6 and 4.0 ms, and the new limit 3.8 and 3.8. The cause is unknown. The copy reaches 1 GB/s and has two minutes to spare, so a lower rate is the next thing to try.
