# Whether a range can save a write

## Problem

With two replicas of a range down and a third of the writes failing, `ringkv_cluster_unavailable_ranges` was 0 and the page was green. Both
counted the voters that the ring lists, and the controller never removes a voter from a range that has no quorum. `status` first advised stopping
the last live replica, because it lagged.

## Options for the definition

| option | result |
|---|---|
| Voters that the ring marks as down | Wrong for 3 s after a failure, for 15 s after a mass failure, and for good without a controller leader |
| A voter's lag under 1 s | Says nothing of a full disk, and fails on a slow disk that still saves |
| A real write to each range | Exact, but needs a writer name, so a controller leader, and writes to users' ranges at each scrape |
| **Two voters that can vote now, one of which reaches the other** | Chosen. It is the origin's own test plus the second voter's |

The test compares slots, not epochs. Two connected voters with different rings agree within milliseconds, and a node that computes the metric
may have an older ring than either.

## Who asks

The leader already collects a report from every node for a status, so it computes `writable` there. An operator who reaches only one node gets
the right answer that way; a first version that always asked the nodes directly would have shown every range as unwritable. The command asks
directly only about ranges that no leader found writable.

The metric asks the voters directly at each scrape, and returns as soon as every range is proven. A count in the leader's heartbeat replies
would be cheaper, but is missing exactly when the controller has lost its majority, which in a cluster of 3 is every outage. The window of 256
ranges bounds a node's connections at 1,000 nodes. The cost: a node that is cut off cannot tell that from the others' death, and counts every range.

## Evidence

`TestHealthMatchesTheResultsOfWrites` compares the command, the metric and the page with a real write to each range: after a kill with a pause,
after two staggered kills, and without a controller leader. Full and stalled disks are covered only by the unit test of the definition.
