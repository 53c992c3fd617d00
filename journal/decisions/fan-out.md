# Fan-out yields

## Problem

A batch for a client costs a socket write of about 10 µs. One slice of the feed could serve 2,048 clients, and one round of heartbeats any number. So a key that 2,000 clients of a node watch
held the loop for 20 ms or more at each change, and every proposal, vote and delivery waited.

## Options

| option | outcome |
|---|---|
| End a slice after 128 sockets | A prototype cut the hot key's own p99 from 71–101 to 47 ms. Writes go on, but another key's change still waits in the same queue, for a whole pass |
| Limit the socket writes of a batch in the transport | It also covers replies, but cannot tell the keys apart. Slices of 80 µs raised the p99 of `helmsgate-small` at 76,600 writes/s from 11–13 to 14–17 ms |
| Threads for socket writes | [Removed](cycles.md) earlier |
| **Two queues in the feed** | Built |

A change is a broadcast if over 128 streams watch its key or prefix. Clients that wait only for broadcasts get 32 writes of each slice, and all others up to 128 before them. A client
that gets another key's change moves to the first queue, and takes its broadcasts along, so a stream keeps its order. Heartbeats and groups yield too.

A client that waited for its turn had also queued a hot key once for each change, and was sent the same record as often. A key now waits once.

In `TestKeyWithManyWatchersDelaysNoOtherKey`, the last of 1,000 watchers gets another key among the first 100 deliveries.

## Measurement

1,500 clients on 9 cores watch one key with 500 writes/s, and two each of 1,000 other keys with as many. Three nodes have one core each, on a busy machine. Two alternating runs, visible p50 / p99 in ms;
the second row also has [the new batching](utilization.md). The clients' cores are nearly full, and the generator alone is 5 ms late at p99.

| | the hot key | the other keys | save p99 |
|---|---|---|---|
| Before | 15.6 / 38; 15.7 / 36 | 14.7 / 38; 14.5 / 34 | 19; 18 |
| After | 8.8 / 25; 8.6 / 25 | 4.3 / 21; 4.6 / 21 | 11; 12 |
