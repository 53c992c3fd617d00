# One watermark for a relay's unchanged streams

## Problem

A relay's client has a stream for each range, and every heartbeat listed all of them, ten times a second. In `relay/idle.json` (240 nodes, 400 clients, 8 relays) the relays sent 14.5 MB/s.
Heartbeats were 38% of their CPU time, and decoding and applying them 25% of the clients'. Extrapolated to 1,000 nodes and 10,000 clients, that is 1.5 GB/s with nothing to deliver.
Every delivery also walked all streams of its client three times.

## Design

`FeedBatch.SharedWatermark` holds for each stream that the batch does not list, once the stream has had an update of its own. Before that the relay may still hold its `OpenStream`.

- The relay takes the oldest watermark that is within 500 ms of its newest, every 20 ms and at each ring. A stream is listed if its range is older than that, or if its backlog is.
- A client has a list of active streams, which have queued something. A flush visits only those, also at a node. A heartbeat visits the others only while some range lags.
- The client applies the shared watermark as it would an empty update, so none of its rules has changed.

| option | why not |
|---|---|
| The oldest watermark of all ranges | One range without a quorum would raise every key's lag |
| A fixed age, past which a range is listed | A site that is cut off would list every range again, as might one 80 ms away |
| A percentile of the ranges | A partition from half of the nodes would raise the lag of the other half |
| One shared word that `View.Get` also loads | It removes the client's last loop over its partitions, but adds a load to every read, and to the agent's and the C library's copies |

## What it gives up

An unchanged range reports the lag of the oldest healthy range, and no longer its own. The highest lag is the same, but that of a typical idle key rises towards it.
A range that stops adds up to 500 ms to the others' lag, until it is listed.

## What still grows with the ring

A client stores the watermark in each partition, and its monitor visits each range five times a second. A relay gets the heartbeats of a third of the nodes, and reads each range's watermark every 20 ms.
Only the client's part is multiplied by the number of clients.

## Results

`relay/idle.json --relays 8 --duration 8` on 14 CPUs, one run each. The host took 19% of the CPU time in the first and none in the second, so compare the bytes and the shares.

| | before | after |
|---|---|---|
| Bytes that the relays send, MB/s | 14.5 | 0.62 |
| Heartbeats, of the relays' CPU time | 38% | too few samples to show |
| Duration of a relay's loop batch at p99, ms | 1.25 | 0.24 |
| Decoding and applying batches, of the clients' CPU time | 25% | 6% |
| Highest lag, ms | 645 | 513 |

An idle client now gets 1.6 KB/s, with the answers to its probes. What remains of both sides' CPU time is mostly the 25 probes and 10 heartbeats a second, which do not depend on the ring.
The client's loop over its partitions takes 80 ns for each, so 0.08% of a core with 1,000 ranges (extrapolated).

## Checks

Four planted defects are caught. Sharing the newest watermark fails at seed 279. Ignoring a lagging range passed 300 seeds, so it and the two that ignore a backlog have directed tests.
