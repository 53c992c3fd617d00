# Parts, whole slots and the shared watermark on real processes

A model that wrote none of the code checked them against the manual, on a loaded machine. Its programs are not in the repository.

## Method

Five nodes and three relays ran in a network namespace. Each of 26 tags had one writer, whose commits put or deleted a window of keys and wrote a counter.
So the counter determines every byte of the tag, and each read was compared with that state, with earlier versions, and with the time of the next commit's acknowledgement.
One tag had 400 keys of 96 KiB, one had 90,000 small keys, and 24 had values of 2 KiB with small edits.

The readers were Go views of a prefix and of keys, C views with three reading threads, and agents, each direct and through relays, and an agent of 0.4.
Some were behind a link of 100 to 400 Mbit/s. Two runs of 2 to 3 minutes paused readers, relays and nodes for up to 22 s, killed nodes and relays, and cut a relay off from four nodes. One paused two nodes together.
`--tombstone-retention` cannot be under an hour, but a tombstone without a former owner is purged without it.

## Results

| promise | result |
|---|---|
| No part of a commit, in `AppendItems`, `Changes`, `ringkv_get_many`, `ringkv_fetch`, `RKV.MGET` and `RKV.CHANGES` | Held in 1.4 million reads. The agent of 0.4 had no wrong read |
| P3 and P4 | Held, also for about 15,000 purged keys in each Go view of the second run |
| Lag is never understated | Held. Beside ranges that had no quorum, or that the relay could not reach, the others stayed under 1 s |
| Lag is under 1 s in a healthy cluster | **Broken**, and fixed: see below |
| Views converge | Every view did, and `verify` found the replicas identical |
| Memory | At most 435 MiB for a node, and 392 MiB for a relay. The runs are too short to show a slow leak |
| A C item stays unchanged until the end of its tick | Held, also across an unwatch and a close of its view. AddressSanitizer, in the program but not in the library's code, reported nothing |
| Crossed forced acquisitions of a group | Each of 1,025 rounds left one owner, and every acquisition had the last saved values. Of 1,000 calls without a fault, none failed. Of 1,050 beside a node's kill, one had an unknown outcome |
| An adoption after the adopter's own loss of the key | 220 adoptions returned the newest value, and fenced the adopted writer. The end of the retention was not tested |
| Writer names | After 63,782 names of the largest sizes, which fill the table, a paused and fenced writer was still refused, and an idle one still wrote. No metric confirms that nodes forgot names |
| Three `maintenance start` at once, beside a node's kill | They took turns, twice, and no write failed |

In the second run, nodes sent 10 updates in parts and 31 whole slots, and relays 22 and 77. The metrics `ringkv_view_split_updates_total` and `ringkv_view_whole_slots_total`, and their counterparts of relays, were added for this.

The checker caught each of three planted defects: a view that publishes each part, a view that keeps the keys that a whole slot omits, and a relay that shares its watermark with a range that it cannot reach.
The second needed a pause of the writer, so that tombstones were purged while the view was paused.

## Steady commits stopped the watermarks of idle ranges

Through a healthy relay, the lag of one range equalled the time since its last commit, up to 1.7 s.
Every batch postponed the client's heartbeat, but a batch of commits or loads had the watermark of only its own stream.
So over 10 commits a second through a relay, or about 100 from a node, let the other ranges' lag grow without bound, unless a plain write came between them.

Now such a batch also has the other streams' watermarks once they are `MaxHeartbeat` old. `TestSteadyCommitsOfOneRangeAddNoLagToIdleRanges` fails without that.

| option | result |
|---|---|
| Limit how long a heartbeat is postponed | Adds messages, and fails `TestSlowViewVisitsEachVoterOnlyOnceInHalfAMinute` with 8 moves for a limit of 7 |
| Add the progress to the batch, for every client | Fails the same test, whose client has one stream. Its reconcile ends sooner, probably from newer cursors, and it then takes its first large update for a silence |
| The same, only for a client with several streams | Chosen. A single stream has its watermark in every batch |

That false timeout is in the router, which excuses a large update only after it has seen a backlog. It cost the test's client three moves, and remains.
