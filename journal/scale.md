# Scale

What 60 and 1,000 nodes on separate machines broke. [docs/scale.md](../docs/scale.md) has the hardware and the results. Each comparison
below is one run of each version, on noisy machines, and other commits landed between runs. Only the large ratios mean much.

## A benchmark for many machines

Every process can compute the whole schedule and every value, so only the outcomes of writes are private. Exchanging all of them would be
4 bytes or more for each write. Instead an owner lists its failed and slow (over 50 ms) writes, and a reader lists the writes that its reported lag
claims were unsaved past that threshold, and one bit for each write that it saw. That is 1.4 MB for each process after 19 million writes.

The first clock errors were 6 to 9 ms, and I suspected drift. The shortest round trip between idle machines was itself 3 to 6 ms, and the drift
was within that.

## 1. Heartbeats were half of all messages

At 75,000 writes/s, 60 nodes sent 1.21 million messages/s for 0.53 million deliveries. Each of 8,400 client and source pairs got a heartbeat after
10 ms of silence. With 250 µs more for each client of the node: 0.91 million messages/s, and visible p99 from 199 to 70 ms. The cost is up to
25 ms more to notice a paused source by silence.

At 1,000 nodes the client is the side with many peers, about 340. The interval now also grows by 100 µs for each node. Its gain was not measured by itself.

Wrong guess: BBR's pacing. Setting cubic on ringkv's sockets changed nothing (p99 87 against 70 ms), but it reached only dialed sockets, so the test is weak.

## 2. Views stampeded between sources

At 150,000 writes/s saves were fine, but views lagged by up to 53 s, before any fault. A node's streams swung between 0 and 1,200 within
seconds, and nodes sent 2.3 records for each one needed. A neighbor's hint reaches all clients at once. They all left, their reconciles saturated the
next node, its neighbors reported it, and they left again before any reconcile had finished.

| a suspected source is left | records sent for each needed | highest lag, healthy | visible p99 by second |
|---|---|---|---|
| at once | 2.3 | 5.6 s, rising to 53 s | 103 to 1,174 ms |
| when its watermark is 4 silence margins old | 1.9 | 8.5 s | 89 to 759 ms |
| when it is 4 times as old as is typical, and 600 ms within 1 s of a move (chosen) | 1.25 | 1.6 s | 69 to 177 ms |

The second row assumed that the silence margin widens on a slow network. A trace showed that it stayed at 15 ms: batches were punctual, while
watermarks were always 60 to 100 ms old. Hints caused 45,000 of 60,000 moves. The last row ran with that trace still on.

The cost: a source that is cut off only from other nodes is left after at least 60 ms, where a hint sufficed before. That was not timed on one machine.
Still open: after a rack's partition or a slow disk, some views need 3 to 12 s to finish a reconcile. A prefix reconcile lists every key's header; digests would be cheaper.

## 3. Creates failed with an unknown outcome

135 of the initial writes and 18 of 3 million later ones failed. Hedged prepares used up generations, so an absent key no longer proved that
the create was unsaved, and the three retries had no backoff. With backoff, the same run had none. The slot's floor in the prepare's reply came later, and covers a dead origin.
Stalls of 8 s still produced 33 in a million.

## 4. Every ring version travelled whole

With 1,000 nodes and machines failing, a profiled node spent 74% of its CPU on the JSON of the ring, for clients and neighbors. A new controller leader
had no deltas, so it sent the whole ring to every node. Over 2 minutes after the last fault, the cluster was still repairing. That run's results were not merged.

A `Ring` now keeps its last 256 deltas, so any holder can answer with them. A node announces a version at once only if its own ranges changed. In the same
scenario, repair then ended about 45 s after the last fault, except for the 4 ranges without a quorum.

I expected this to end the leader changes. It did not: 12 before and 11 after. The leader shares 4 busy vCPUs with 10 other nodes; I did not profile it.

Another wrong guess: that `OpenWriter`'s fence on every node would be a bottleneck. 2,000 clients with 262 writers connected in 7 s.

## 5. Racks were ignored in two places

A range had the voters `a:7001`, `b:7000` and `b:7001` when machine b's rack was cut off. Targets respect racks, but a move that changes two voters removed
and added them in any order. Destroying that rack could have lost saved writes. Removal and addition now prefer a pair that keeps the racks distinct.
`TestPlannedMovesKeepVotersInDistinctRacks` fails without that. A range that lacks a voter still takes one from a used rack, if it has no other learner.

The controller filled its group from the first nodes to report, and had 4 of its 5 replicas on 2 machines. It now replaces a replica that shares a rack.

## Not fixed

- A copy of small values runs at 27,000 keys/s. A page's values are scattered over the source's log, and each is one `pread`.
- `verify` took 12 to 19 s for 60 nodes with 360 MB each, 38 s for 1,000 nodes, and 71 s for 2.5 million keys.
- Adding 50 nodes at once to 1,008 raised visible p99 to seconds before any failure. I did not profile it; a split or merge reopens streams, and all 100 clients of a load process apply every ring version.
- The 2,000 views of one key spread unevenly: one source had 1,100 streams. The key stalled for up to 19 s while machines failed; I did not find why.
