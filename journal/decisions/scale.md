# Scale

What 60 and 1,000 nodes on separate machines broke. [scale-runs.md](../measurements/scale-runs.md) has the hardware and the results. Each comparison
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

## 3. Creates failed with an unknown outcome

135 of the initial writes and 18 of 3 million later ones failed. Hedged prepares used up generations, so an absent key no longer proved that
the create was unsaved, and the three retries had no backoff. With backoff, the same run had none. The slot's floor in the prepare's reply came later, and covers a dead origin.
Stalls of 8 s still produced 33 in a million.

## 4. Every ring version travelled whole

With 1,000 nodes and machines failing, a profiled node spent 74% of its CPU on the JSON of the ring, for clients and neighbors. A new controller leader
had no deltas, so it sent the whole ring to every node. Over 2 minutes after the last fault, the cluster was still repairing. That run's results were not merged.

A `Ring` now keeps its last 256 deltas, so any holder can answer with them. A node announces a version at once only if its own ranges changed. In the same
scenario, repair then ended about 45 s after the last fault, except for the 4 ranges without a quorum.

I expected this to end the leader changes. It did not: 12 before and 11 after. Section 8 has the cause.

Another wrong guess: that `OpenWriter`'s fence on every node would be a bottleneck. 2,000 clients with 262 writers connected in 7 s.

## 5. Racks were ignored in two places

A range had the voters `a:7001`, `b:7000` and `b:7001` when machine b's rack was cut off. Targets respect racks, but a move that changes two voters removed
and added them in any order. Destroying that rack could have lost saved writes. Removal and addition now prefer a pair that keeps the racks distinct.
`TestPlannedMovesKeepVotersInDistinctRacks` fails without that.

That left a second way, which probably explains 2 more ranges that stopped with a rack after 5 machine losses: a range that lacked a voter took the first learner that
had caught up, in any rack. A placement model with losses in one rack after another reproduced it in its first seed. Two voters in distinct racks survive a rack's loss,
through a learner; three with two in that rack do not. A range with a quorum now waits for a target in another rack, if that node has room for the copy.
The cost is a longer time with 2 voters and a complete learner. `TestReplacementsKeepVotersInDistinctRacks` fails without the wait.

The controller filled its group from the first nodes to report, and had 4 of its 5 replicas on 2 machines. It now replaces a replica that shares a rack.

## 6. A rack's partition stalled views for 8 s

Cutting off 10 of 60 nodes gave a p99 of 8,200 ms over the slowest node's keys, although every range kept a quorum. I blamed the size of a reconcile, and planned digests.

| reproduction | slowest node's p99 |
|---|---|
| Simulator, 12 nodes, 4 to 12 ms round trips | 84 ms |
| 18 machines, the same load for each node, 120 clients | 91 ms |

So the protocol was not the cause, and neither was the number of keys, which is the same for each node at both sizes. What differs is 400 clients on a node, which make an
iteration of its loop take milliseconds. Loads got one slice in each iteration, shared in turn by about 200 streams that had failed over. A stream needed three turns just to
subscribe, and its replay then counted back from that late moment, so it missed the gap and the changes waited for the listing.

Loads now get slices in proportion to the iteration's length ([drain.md](drain.md)). Subscriptions go ahead of all loads, and a replay counts from the request's arrival.
In `TestSubscriptionsDoNotWaitForOtherLoads`, the records sent to others before a new stream is subscribed fell from 604 to at most 4. With both changes the partition
gave 861 ms on machines whose healthy seconds reached 609 ms, and 512 ms beside 431 in a second run. Their separate gains were not measured there. Digests were not built.

## 7. A slow disk looked healthy to its views

A node whose disk stalls answers pulls and sends heartbeats on time. It stops storing values only when its neighbors' credit and its own 16 MiB of unsynced bytes are used
up, and its views left 600 ms after that, when it said that they were stale. A first simulation with 200-byte values never reached those limits, and showed 19 ms.

A node now reports itself as suspected while a commit is 200 ms overdue. Its views then leave as soon as their watermark is unusually old.

| slowest node's p99 | before | after |
|---|---|---|
| 18 machines | 724 ms | not run |
| Simulator, 50 KB values, 0.3 ms round trip | 691 ms | 32 ms |
| The same with 4 to 12 ms | 752 ms | 170 ms |
| 60 machines, with the changes of section 6 | 2,900 ms | 1,024 and 362 ms |

In the run with 1,024 ms, one load machine had 65% of all samples of a lag over 500 ms, from all its sources at once. Rejected on paper: reporting such a node as stale, which moves
every view at once, also when all disks pause together.

## 8. Every ring version flooded the cluster

The controller sent a version at once only to the nodes that it concerned. But each node announced every version to its neighbors, so all 1,000 adopted each one, encoded the
whole ring as JSON, and synced it. The simulator showed it at once, by being slow: it ran one second of a repair in 60 s.

Three changes went in together: a node announces only versions that change its own ranges; rings and deltas are binary; and the leader waits 100 µs for each node between
decisions, so that a version holds more steps. Each column below depends mostly on one or two of them.

| simulated replacement of 11 of 1,000 nodes | ring versions | ring bytes between neighbors | CPU time of all nodes |
|---|---|---|---|
| Before | 96 | 139 MB | 171 s |
| After | 19 | 0.9 MB | 30 s |

| 1,000 real nodes | before | after |
|---|---|---|
| Changes of the controller's leader | 11 | 0 |
| Ring versions in a second of repair | about 2 | up to 10, the limit |
| Visible p99 while 50 nodes join | 1 to 12 s, with a rack's loss 8 s later | 267 ms |
| Longest delay of the hot key, or of any other | 19 s | 3.0 s |

The second run also had section 6's changes, and a faster repartition of views. Wrong guess: the planner. It takes 35 to 70 ms at 1,000 nodes, off the loop.

## 9. Clients agreed on their sources

One source had 1,100 of a hot key's 2,000 streams. A client covered the ring from a random start, always taking the arc that reached farthest, and I suspected that those walks merge.
With 10 racks they do not: no voter got over 37% of the clients, so the 1,100 were probably just two voters sharing after the third had failed.

With 3 racks they do. After 3% of 300 nodes left, some range had all 900 clients on one voter. A client now continues with a node whose arc starts where the last one ended, and the highest share is 37%.

## 10. A paced copy was bound by the round trip

Under writes, a copy compared 128 keys, or fetched 256 KiB, in each round trip. That suits a round trip of 0.2 ms. The window now grows by one step for each 400 µs of the link's shortest round trip, up to 8.

| | one step | up to 8 |
|---|---|---|
| Simulator, 20,000 keys, 5 ms round trip | 1.9 s | 0.25 s |
| Real machines, fetches of 10 KB values | 25 to 55 MB/s | 55 to 80 MB/s; 25 to 90 on other machines |
| Real machines, comparison of 2.5 million keys | over 90 s | 22 s |

The gain for large values is within the spread between machines, so the tunnels probably bound them too.

A run with 10 million keys was spoiled: the bulk load had made one voter silent for 5 s, and it was still being copied when the test wiped another. The range had one voter, and no writes,
for 50 s. No write failed and the final read was correct. The copy took 296 s, with three comparisons.

## Not fixed

- A learner starts its comparison again when its source or the range's epoch changes. That cost 60 to 95 s each time with 10 million keys under writes.
- A bulk load of 10 million keys into 3 nodes made one of them silent for 5 s. I did not find why.
- `verify` took 70 s for 4.5 GB on each node, 120 s for 2.5 million keys, and over 8 minutes for 10 million.
- Replacing a whole rack of 100 nodes changes 800 of 1,000 arcs, and each split or merge reopens its streams. Visible p99 was up to 1.3 s for 7 s.
- With 60 nodes, lag passed 1 s in 31 of 690 seconds, only 6 of them during its two handoffs. That run had no trace. In a traced one, a single slow load machine had most such samples.
- The controller's leader dials every replaced node each 3 s. With 150 of them that was 40% of its CPU time.
