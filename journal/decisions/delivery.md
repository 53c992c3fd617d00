# Delivering changes to views

Times are from an idle 32-vCPU machine with `helmsgate-small` (`--data-share 0.01`), in runs of 4 to 12 s, unless marked. Runs this short are rough:
one stall moves a p99. Nodes and the client library changed in other ways between the tables, so compare only within one.

## Work for each delivery

Each delivery cost a node two index lookups and an encoding, and a client three allocations of the value.

| change | effect |
|---|---|
| A change is read and encoded once in a round, and copied to each subscriber | 20 subscribers cause 1 lookup instead of 40 (`TestSubscribersShareOneLookup`) |
| A stream that keeps up has no index of its queue. One table for the node drops repeats of a key within a round | No hash or allocation for a delivery |
| The client parses records in the read buffer, and decompresses into the entry | One allocation, and one for the key if `OnChange` or `Changes` is in use |
| The client overlaps the cache misses of 16 records, and reads the clock once for a batch | Not measured by itself |

Their gain in time was not measured one by one, and is small beside the socket write, which takes about 16 µs. Sharing an encoding for longer than one callback
was rejected: a snapshot could follow the news that its key was purged.

**A second loop for the feed was not built.** On 3 saturated nodes (61,000 writes/s, 4.3 deliveries each, a profile on a shared machine) the feed's code was 11% of the
loop, so it could gain at most 12%, less a wake-up for each batch. Socket writes already leave the loop.

## The delay after a flush, and which voter is the source

The feed waited 50 µs for each message sent before it flushed again. Nodes now batch where they read their clients ([batching.md](batching.md)), so changes arrive in
batches that grow with the load. The guess was that this needs the source to be the writers' origin, which would also expose a write first. 3 runs each:

| node's batch interval | source | feed delay | p50, ms | p99, ms | node µs | library µs | messages from nodes |
|---|---|---|---|---|---|---|---|
| about 4 ms | a third of the nodes | 50 µs | 4.9-5.5 | 9.3-10.4 | 240-249 | 230-247 | 5.2-5.3 |
| | | none | 4.6-5.0 | 9.0-10.9 | 242-249 | 223-242 | 5.3-5.6 |
| | origin | 50 µs | 4.8-5.1 | 8.9-9.0 | 227-230 | 218-236 | 5.6 |
| | | none | 4.7-5.3 | 9.2-22.5 | 229-238 | 216-246 | 5.6 |
| automatic, near 0 | **a third of the nodes** | **none** | 2.06-2.19 | 5.4-6.0 | 347-350 | 238-243 | 9.7-10.0 |
| | origin (commit a23682c) | none | 2.08-2.38 | 5.2-6.8 | 332-350 | 264-278 | 10.5-10.9 |

The delay gained nothing, and is gone. The guess about the origin was wrong twice. Other voters get the origin's batches too. And they learn that a write is saved
after one hop and one commit, where the origin needs the hop back as well: 0.9 ms earlier at a simulated round trip of 3 ms. The origin saves about 5% of
a batching node's CPU, because replies and changes share a socket write, but it triples a client's sources and so its idle heartbeats. Latency comes first, so a23682c was reverted.

## Large values

A value of over 64 KiB keeps its position in the stream as a header, and follows on the connection's bulk stream under a credit of its own. The client
decodes values of 256 KiB or more off its loop, and holds back the stream's watermark until they are in. Fragments inside the feed's own messages were the first
design. They needed a rule on the node for a key that is deleted or watched again in mid-transfer; with the header in order, the client has those facts already.

| variant | p99 of the slowest class, ms | note |
|---|---|---|
| `hot-prefix`, 1 run | 8.0 | 8.5 from the origin |
| `megabyte-churn`, 2 runs at d8e2b53 | 26.8 and 14.9 | Their saves: 19.2 and 11.3. Small values: 9.7 and 6.6. An earlier run of 4 s, from the origin: 54 |

The target of 15 ms holds for the hot prefix. For 1 MB values it held in one run of three, and most of that time passes before the write is saved.

## A source's failure

One run each. The target was 8 ms for the worst second.

| fault | worst second of the run, ms | the benchmark's `fault_p99`, ms |
|---|---|---|
| kill | 8.0 | 5.8 |
| pause (from the origin) | 14.5 | 8.3 |
| partition | 7.4 | 12.0 |
| silent kill, 2 runs | 34.8 and 25.7 | 12.0 and 36.4 |

In the second silent kill, the second of the fault had 5.8 ms. The 25.7 came a second later, with saves at 17 ms, and its cause is not known. Healthy seconds
are at 5 to 7 ms, so a failover of 29 ms for a sixth of the keys leaves almost no room.

## Messages at 60 nodes and 400 clients

Simulated with the production state machines, Helmsgate's rates and subscriber counts, a tenth or less of its active keys, a 3 ms round trip, and requests that reach
each node once in 3 ms. One run of 0.4 s each, by a temporary test. All messages for each write, of which 2 are the write and its reply:

| views | all | to views | between nodes | target |
|---|---|---|---|---|
| default | 9.75 | 6.7 | 1.03 | |
| prices under tags | 6.28 | 3.2 | 1.03 | 5.8 |
| delivery by the next tick, 50 ms | 4.15 | 1.07 | 1.03 | 3.5 |

Both targets are missed by the traffic between nodes, for which they allow 0.4.

The same three on 60 real nodes (commit e7e8c7c, values of 100 to 500 bytes) gave 14 to 17, 9 to 10 and 5.4 to 7.2 messages from nodes for each write. Those counts
describe an overload, not the design: five nodes shared each machine and its user-space tunnel, a request took 20 to 31 ms at p50, and only 100,000 to 142,000 of
150,000 writes/s were saved. The first and third runs were checked, and had no violation. They showed views stampeding between sources; see [view-failover.md](view-failover.md).
