# Views: ordering, failover, batching and the read table

A view must never go back, must report an honest lag, and must keep write-to-visible latency low while its source fails.

All figures are from a shared 32-core virtual machine with a load average of 35 to 110, so absolute latencies are several times
those of a quiet machine. Variants ran alternately, 3 times each, and every run is listed or inside its range. "Light workload" is
`helmsgate-small` cut down to the `market/price/` class (2,000 writes/s) and the `player/` class (1,000 writes/s), on tmpfs, for 4 to 6 s:
6 nodes, and 40 clients that each watch 22,000 keys. Every run had 0 violations. Variants were temporary builds that changed one constant or condition.

## Ordering a record against absence

Versions order two records. A purged key has no version, so "absent" may be older or newer than any record.

| option | result |
|---|---|
| Send the slot's generation floor with an absence | Rejected on paper. Voters purge at different times, so a new key's generation can be below the source's floor |
| A barrier for every plain read | Correct, but it adds a round between nodes to each of 4,000 reads/s, and serves nothing without a quorum |
| Skip the barrier if the node's last one is recent enough by the clock | Rejected: safety would depend on clocks |
| **A logical clock in the client** | Chosen. A request asks for a barrier only if the client has seen the range from another node or connection, or has written a key in the same 8 slots, since that node's last barrier for it |

Three cases needed more than that.

- **A disk read that finishes late** could follow the news of a purge. The feed sends a value only if its version is still current, so a stream is in the order of the source's states.
- **A late acknowledgement** of the client's own write could revive a key that was deleted and purged meanwhile, and hiding it could break read-your-writes.
  The client cannot tell which, so in that case alone the acknowledgement waits for a reload after a barrier.
- **Lag behind a backlog.** Each queued key carries the start of a barrier that completed before it changed, and the watermark is the oldest of these.
  Waiting for an empty queue was the first idea; a busy stream would never have advanced.

`TestRandomHistories` checks every view after every event, on a model whose nodes are as stale as the replication contract allows.
Its seed 299 found a bug in the first version: a prefix made a key readable while the key's own request still waited for a barrier, and the
view ignored the key's absence but adopted the watermark. The final code passed 21,000 further seeds. Of 18 rules removed one at a time, random histories
caught 16 within 2,000 seeds; the other two now have directed tests.

## Failover

A new source replays its recent changes and streams new ones at once. Both are safe before its barrier ends, for keys that have a version in the view.
Absences, and keys that the view lacks, wait for the barrier. A paced comparison of versions follows, and the lag recovers when it ends.

`fault_visible_p99_ms`, light workload:

| fault | variant | runs |
|---|---|---|
| kill | comparison only, no replay | 96, 92, 179 |
| kill | **with replay** | 13, 43, 21 |
| pause | heartbeats only | 10, 50, 23 |
| pause | neighbors' hints only | 11, 37, 48 |
| pause | **both** | 22, 17, 28 |
| cut off from the other nodes | no hints, so only the 600 ms lag limit | 617, 608, 612 |
| cut off from the other nodes | **with hints** | 19, 20, 47 |
| cut off from the clients | **heartbeats**; no neighbor can notice | 40, 31, 36 |

For a pause the two signals cannot be told apart in this noise, but each is the only one for some partition, so both stay. The kill rows
and the last row predate the clock fix below. One run of the full `helmsgate-small` traffic gave 42 ms during a kill, against 41 ms without a fault.

A second, standing source was not built. It would double the deliveries, and so the node's most frequent system call, to save at most the 27 ms of detection.

Wrong guesses:

- **"The simulator's clock is good enough."** The code that leaves a suspected source compared two readings of the clock. They are equal in virtual time, and never
  on a real clock, so all tests passed while a node that was cut off from its neighbors kept its views for the whole fault (2,070 ms). The tests' clock now advances with every reading.
- **"A kill is noticed by the disconnect."** In the runs with the fewest false alarms, 9 to 15 clients, about all that used the node, left it by the heartbeat timeout first.
- **"A false alarm is free."** It costs a comparison of 11,000 keys there and another one back. With a margin that widened only after a false alarm, the worst
  fault-free run had 33 of them and sent 2.3 times the usual records. The margin now widens after any batch that is late by half of it. That
  change was not measured by itself, and an overloaded machine still shows false alarms (16 in the worst of 9 later fault-free runs).

## Batching

A socket write costs about 17 µs here (a node's profile: 3.3 s of 12.1 s), against about 1 s for all of the feed's own code.
After a flush, the next one waits for a time in proportion to the batches and records just sent, 4 ms at most. A lone change leaves at once.
"Delivery" is the median write-to-visible latency less the median save latency. Socket writes are those of all nodes, for any purpose.

| market writes/s | µs for each batch, record | delivery, ms | socket writes, thousands | server CPU, µs for each write |
|---|---|---|---|---|
| 2,000 | 0, 0 | 0.3-0.5 | 393-524 | 832-1,059 |
| 2,000 | **50, 2** | 0.5-1.0 | 351-484 | 784-1,149 |
| 2,000 | 100, 2 | 1.2 | 324-389 | 812-1,063 |
| 2,000 | 200, 2 | 1.8-2.2 | 289-315 | 961-1,119 |
| 8,000 | 0, 0 | 0.3-0.4 | 341-541 | 347-424 |
| 8,000 | **50, 2** | 0.9-1.1 | 253-338 | 339-396 |
| 8,000 | 50, 10 | 1.7-2.0 | 199-257 | 312-389 |

Longer delays save system calls, but the CPU saved is within the test machine's noise, while the added latency is clear. So the delay stays short. 10 µs for each record
(commit 9108c75) was a guess that this table did not support. On a quiet machine, measure again: no delay at all may be best at low load.

Each client covers the ring with a third of the nodes, starting at a random slot. That needs no coordination, but the load is binomial: in one
simulated run a node had 53 of 120 clients, against a mean of 40.

## The read table

An open-addressing table with one writer. A key is one allocation without pointers, so the collector marks one object for each key and scans none.
A table is replaced, never resized in place, which keeps entries and watermarks consistent without a lock. A read is two dependent cache misses, and on the test machine those are nearly all of its time.

`BenchmarkViewGet`, ns for each read, one goroutine, with updates arriving:

| variant | 500 keys, cached | 22,000 keys |
|---|---|---|
| Go map that nothing writes | 24-30 | 180-189 |
| `Get` with the kernel's clock (one run) | 83 | 407 |
| **`Get` with an upper bound from the time stamp counter** | 45-54 | 246-327 |
| **`AppendItems`**: one clock reading, and 16 keys' misses overlapped | 37-46 | 76-102 |

The kernel's clock waits for earlier instructions, so consecutive reads could not overlap their misses. A clock cached by a ticker would be faster still, but
would understate the lag after the process had been paused. `Get` remains 1.4 to 1.9 times slower than a map; `AppendItems` is twice as fast as one once the keys leave the cache.

## Later changes

[view-failover.md](view-failover.md) replaced the comparison after a failover and the scans of the whole table.
[delivery.md](delivery.md) replaced the delay after a flush and the choice of sources.

## A scan that omitted a key

`View.Scan` reads the members of a prefix, and a key that `Watch` had loaded became a member when the listing named it. A listing cannot name a purged key. If its delete still waited at the source, `Scan` omitted
a key that `Get` returned, and omitted it for good if a put replaced that delete in the queue. `TestRandomHistories` met this in 1 of 24,000 seeds, and in 1 of 4,000 once it checked every prefix after every event.

| option | verdict |
|---|---|
| `WatchPrefix` looks for such keys in the table | A pass over the view for each prefix |
| `Scan` examines the whole view until the watermark has passed the listing | Slows the usual scan right after `WatchPrefix` |
| The listing waits for the queued changes | A tick for each request |
| **Each page of a listing also sends the queued keys that are purged** | Chosen. The queue is normally empty |
