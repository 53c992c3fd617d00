# A view whose cost follows its work

## Problem

With one prefix for each player, a node's failure delayed a view of 4,000 prefixes by 24 s. The end of each listing scanned the whole table, each
record was tested against every prefix, and each prefix was a request of its own in a window of 64. Even with few prefixes, every failover named
every watched key: 11,000 for each client of `helmsgate-small`. And a key that was unwatched and watched again took a new cell each time, which
made `Get` 800 times slower after 10,000 cycles.

## What a new source must send

| option | result |
|---|---|
| Compare every key, with the scans removed | Linear in the view, on the node and in the client, for each failover and each return. Kept as the fallback |
| Digests of key intervals | The node still reads every key to compute them |
| Replay the changes since the watermark, and trust that | The age of a watermark comes from clocks. After a stopped clock the view would miss a write for good, where lag is only too low for a while. Rejected |
| The client asks each standby for its position | Needs no clock, but one message a second to every node: 0.3 more for each write at 60 nodes. Rejected by arithmetic |
| **The old source passes on its own knowledge of the other voters' log positions** | Chosen |

A source samples the positions that it has seen of each voter's log, every 100 ms. A write that a voter exposed before such a position was saved
before the sample, so any later barrier covers it. Once the stream's watermark passes the sample, the positions go to the view as cursors. This
relies only on the barrier's contract, not on what a pull lists. Each feed tags its last 65,536 changes with its log's head, and answers "what
changed since" from those, with versions only; the values came with the replay before the barrier. The history is void after a restart, and
after a change of the slots in which the node votes, because a learner changes records without telling the feed.

A failover of 1,000 prefixes of 5 keys with 3 changes now sends under 1,000 bytes of records (`TestFailoverSendsOnlyWhatChanged`).

The fallback lists the prefixes, and then loads every readable key that the stream has not named. My first design concluded absence from that
sweep. It was wrong for a key that moves between a watch of its own and a prefix while the steps run. Loading such keys costs one more round
trip, and makes the order of steps irrelevant.

## Structures

| need | structure | rejected |
|---|---|---|
| The keys of one range; growth in short steps | 64 shards by slot. The slot is in the key's hash, so a ring change rewrites no cell | A table for each range: a split copies it |
| The prefixes of a key | One hash lookup for each distinct length, also for readers | A trie: no lock-free version is as short |
| The keys of a prefix | A list of hashes for each prefix | An ordered set: a second copy of each key, and 64 searches for each prefix |
| State for each prefix and range | Only while the prefix loads | 1.2 million entries at 20,000 prefixes and 60 ranges |
| Churn | A new key takes the first free cell; free cells that end a run become unused | `Get` after 10,000 cycles: 45 ns, against 55 before them |

A subscription costs a node about 1 µs, and that is now most of a large failover. Subscriptions have no window, so they never wait for a barrier.
Not built: a temporary subscription to the whole range, which would hide that time, and send each such client every write of the range.

The simulator found one bug in the first version (1 of 5,000 seeds): a key that was unwatched while still loading, under a prefix, kept a hidden
entry, and its `Watch` never returned. The old scan after each listing had removed those as a side effect.

## When to leave a source

Superseded by [sources.md](sources.md).

Simulated, 6 nodes at 2,000 writes/s, slowest write-to-visible latency (`TestViewsLeaveAFailedSourceWithinFortyMilliseconds`): 3 ms for a kill, and
29 ms for a pause, a power loss or a cut from the other nodes.

- After a neighbor's hint, a view waited until the watermark was 60 to 600 ms old. Now it asks the source for a barrier, and leaves after 6 ms
  without one. Racing a barrier at the standby would calibrate itself, but that barrier can wait for the dead origin's pending records.
- A source with a hung disk took 58 ms. Reporting an overdue commit sooner changed nothing by itself: such a node passes the barrier test, and
  gets every change late. Views now take a node's report of itself at face value. A threshold of 15 ms would have tripped on a healthy idle
  node, whose unsynced entries wait 10 ms; it is 25.
- **Cheap moves still stampede.** On 60 real nodes whose network was saturated, nodes sent 15 to 24 records for each write, where 7.7 were due.
  The simulator showed the same kind of effect with 1% of the packets stalled for up to 2 s: 961 moves and 10.2 records for each 6 due. Each move
  resends what changed during the lag. A move that interrupts a reconcile, or whose source then answers, now doubles the client's margins: 303 moves
  and 6.7 records, at about the same p99. That was one seed, with views fed by the origin. With three ranges on each source it was 22 to 41% too many
  records again, since moves away from stale sources had no limit. A source that answers is now kept for 4 times the margin's widening: 6 to 10% over
  four seeds. Neither fix was repeated on the real nodes.

## Verifications that overlap

While any key was in doubt, a view froze its watermark, and held back its own writes' refreshes and its prefix loads until none was. With 400 ms
flushes a barrier takes seconds, so there was always one. Each verification now limits the watermark only to the value that preceded it, and a
waiter needs only the verifications before its own (`TestOverlappingRefreshesHoldUpNeitherWritesNorTheWatermark`).

That did not cure the run that showed the problem. With 400 ms flushes on all nodes for 17 s, saves took 3 to 10 s, and the highest lag of any view still
grew for the whole fault. Barriers timed out at first, so streams reopened, and each reconcile took several barriers. The lag is too high there, never too low.
A resumption also made every create in flight wait for a barrier, for no reason; that is removed, and its effect on this run is not measured.
