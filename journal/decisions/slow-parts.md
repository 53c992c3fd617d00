# Slow disks, slow links and large values

## Problem

A dead node cost milliseconds, and a slow part cost tens of seconds. At `deff221`, on real processes:

| case | result | cause |
|---|---|---|
| 80 ms added to every commit | 8.5 s of lag, with no failure | A fixed 100 ms `RecoveryDelay`: voters recovered records that were merely slow, which preempted their writers and added load |
| One 4 MiB value at 25 Mbit/s | Its range stopped for good | Liveness counted whole messages, so the link was closed after 2 s, and the transfer began again |
| 240 values of 4 MiB on 1 Gbit/s links | Other writers' p99 was 9.5 s | One FIFO connection for each neighbor |

## Large values

| option | outcome |
|---|---|
| A second TCP connection for large messages | Not built. It doubles connections and TLS handshakes, and both connections still share the bottleneck's queue, which TCP fills |
| Fragments on one connection, with `TCP_NOTSENT_LOWAT` | Not built. That bounds only the sender's own buffer. A proxy or a router holds megabytes beyond it: 3 s at 10 Mbit/s |
| **Fragments with acknowledgements, and a window that shrinks when the round trip grows by 5 ms** | Built (`transport/bulk.go`). The queue is short wherever it forms |
| Large proposals on that bulk stream | Rejected on paper. My first plan, but the record is pending at its origin during the whole transfer. Every barrier there waits for it, and the other voters' pulls list it and fetch it a second time |
| **Staging: the value goes to the voters' memory first, and the proposal names it** | Built (`paxos/staging.go`). The protocol's order of messages is unchanged, and a large record is pending no longer than a small one. It costs a value over 64 KiB one more round trip |

The origin waits for both voters, unless one is suspected or takes four times as long as the other. A voter that is left out
fetches the record after its next pull, so the value may cross its link twice. Waiting for the slowest voter always would
have tied every large write to the worst link.

## Timeouts

The configured timeouts are now minimums. A node keeps the longest commit and the longest proposal of the last 1 to 2 s
(`latency.Peak`). A proposal or barrier times out after 4 times that, and a pending record is recovered after 2 times that. A commit that is still
running counts toward the second, because an estimate from finished commits is too low at the moment when a disk slows down.

A moving average, as in TCP, was the other candidate. It needs a rule for decay when there are no samples, which is exactly the
state after an outage; a windowed maximum forgets by itself. Samples are dropped after the process was paused.

A node used to report itself to its clients when one commit took 200 ms. With uniformly slow disks every node did so. The
threshold is now also 3 times the commit time of its fastest neighbor, which each `Exchange` carries.

## Results

One run each at `7adfd28`, on a machine that ran other jobs, before the client used the bulk stream:

| case | result |
|---|---|
| 150 ms added to every commit, 1,600 writes/s | p99 696 ms, highest lag 1.8 s, no failed write |
| One 4 MiB value at 10 Mbit/s | Saved, and the cluster healthy afterwards |
| 240 values of 4 MiB on 1 Gbit/s links | Other writers' p99 166 ms, highest lag 482 ms; 1 recovery; nodes sent 2.4 times the payload |
