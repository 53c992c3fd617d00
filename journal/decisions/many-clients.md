# A node with 10,000 clients

## Problem

On [separate machines](../measurements/ten-thousand-clients.md), 10,000 clients kept 12 nodes saturated for three minutes **without a single write**. Opening 100,000 writers took 74 s, and loading the views 85 s more.
A count of each node's messages showed what it did instead. Every rule below is right for one client, and is a positive feedback loop for thousands: it adds requests when answers are late.

| a node's messages in one second | cause |
|---|---|
| 20,000 `Hello` | A client probed a node every 50 ms while any request waited there. The answer to a probe did not count as a reply |
| 48,000 commands at the leader, for 1,350 opens | Each open and each command was repeated every 250 ms, or every 50 ms if the leader said that it was overloaded |
| 15,000 `OpenStream`, and 3,000 for over a minute | A new stream had 50 ms for its first answer, in a queue of seconds |
| 100,000 `StreamRequest` | One for each shard of a view's table |
| 5,000 to 17,000 `Read` | Probes of other voters, repeated as soon as they were answered |
| 10,000 to 51,000 `Suspicion` | A hint went to every client, and also to each one behind a relay. Sending it took 200 ms, in which the neighbors suspected the sender |

## Options

| option | outcome |
|---|---|
| Back off after a probe that led to no move | Not tried again. It [raised the lag](failover.md#the-views-backoff) of small clusters |
| Longer timeouts for all | Rejected: it slows every failover |
| The number of clients in each `FeedBatch` | A writer has no stream, and a first stream times out before its first batch |
| **A pass time in the answer to `Hello`** | Chosen. A client that is kept waiting probes, and so learns the present value. It is zero up to 500 clients, so nothing changes there |

The **pass time** is 20 µs for each client's socket, less 10 ms: 190 ms for 10,000. A client adds it to the timeouts of streams, plain reads and probes, and probes a node once in 32 pass times.
It moves a range to such a node only after that has answered a `Hello` four times as fast as the source is late. The cost is a failover of views that is slower by the pass time and a round trip. Relays avoid that.

Such a client, and one behind a relay, also doubles the wait before each probe of a slow request. The other changes apply at any size:

- The wait before a hedge to the controller doubles with the request's age, and starts at twice the last latency.
- The listings of a client share one backoff at a node that refuses them as overloaded. Each open lists its outbox, a range keeps 4,096 listings waiting, and the others returned every 50 ms.
  After a restart of 100,000 writers under load, each node answered 300,000 to 600,000 messages a second from relays, and the clients had not loaded after two minutes. I did not count those by type: the cause is from the code.
- A hint goes to at most 1,024 clients, and a ring version to the others at a slower pace.
- A slice of heartbeats or changes grows with the time that other work took since the last, and heartbeats continue where they stopped. Reads took 30 ms of each turn of the loop, and heartbeats had 32 writes.
  So the last of 5,000 clients waited for seconds, while the node answered its probe in 60 ms.
- A slice removes the subscriptions of many closed streams. It removed those of one, so a node refused new watches although it had few open ones.
- A probe of such a node needs 250 ms of silence, and its round trip stays valid eight times as long.
- The typical delay of a view's sources starts from a batch. It started from a wait, 17 ms on much longer links, so `TestViewsKeepTheirSourcesWhenAllLinksAreLong` failed in about 60% of 40 other seeds. Now no view moves in 24.

## What each step gained

**Simulated**, with one seed. 10,000 clients of 6 nodes, which need 20 µs for a message and stall for up to 30 ms at a time:

| | opening 10,000 writers |
|---|---|
| Before | None had opened after 39 s |
| Backoff of probes and hedges; bounded hints | 11 s |
| Also the pass time | 10 s |

1,000 clients of 3 nodes, which need 100 µs for a message. Each has 400 writes/s and 4,000 deliveries/s:

| | the mass load | visible p50 / p99 under load, ms | highest lag after the loss of a rack | recovered after it heals |
|---|---|---|---|---|
| Backoff and one message to subscribe | 10 s | 147 to 283 / 405 to 1,077 | 13 s | Not in 10 s |
| Also the pass time | 3 s | 70 to 114 / 244 to 374 | 6 s | In 10 s |
| Also an answer before a move, and no probe of a node that sends anything | 3 s | 69 to 87 / 217 to 287 | 1.5 s | In 7 s |

The slices were not measured there. The simulator's CPU serves neighbors and clients in one queue, so it overstates a node's overload: with 6 nodes, no barrier completed for 8 s after the loss of a rack.

In `TestAMassLoadStaysOnNodesThatAreShortOfCPU`, 600 clients opened their 3,600 streams 94,000 times in 24 s before, and 7,000 times in 2.7 s now.

## What failed

- **A relay passed each hint on to its clients.** That spared the node, but on noisy machines each node gave 2 to 8 false hints a second, so the relays sent about as many hints as changes. A relay's clients now get none. Their writes are hedged by latency, and a draining node still tells each sender.
- **One message for the subscriptions of all shards** made that load 2.3 s, but the simulator charges for each message, and real ones share a packet. It also saves little in a large ring. Removed; the last two tables include it.
- That change, and the backoff of probes in small clusters, gave three fault tests other random sequences, and each failed. Their rates over new seeds were the same without the changes: 3 and 2 of 100 seeds
  passed 1 s of lag beside a slow link, none of 60 failed an overload, and 1 of 8 kept clients outside their distant rack. The last was a defect: the probe of such a voter had to beat the lag of a remote source.
  With twice the source's delay as a margin, at most 0.06% of messages cross racks in those 8 seeds, where up to 8% did. Small clusters keep their probes, which also find a dead node sooner. The lag's tail remains.
- I expected the steady load to be the test, and gave the first runs a fixed start time. Both missed it.
