# Drivers and layouts of the peers

The [first comparison](first-comparison.md) measured our drivers and not the stores. A prototype with pipelined `SET` and `PUBLISH`, subscribers on replicas and
compression took Valkey's visible p99 from 25 to 9.0 ms, beside ringkv's 8.0. Its save p99 stayed at 19 ms, which a capacity bound on save latency would punish.

## Valkey

With `appendfsync always`, a server writes to its sockets only after the fsync of that loop iteration. So a message that arrives from a replica proves two fsyncs.

| how a writer learns of a save | cost |
|---|---|
| `WAITAOF` on the writing connection | Blocks the connection: one batch in flight |
| `WAITAOF` on a second connection, after a write of its own | More fsyncs in series; the prototype's 19 ms |
| **The transaction publishes its number, and a replica delivers it** (chosen) | One more `PUBLISH`. Save p99 is about the visible p99 |

The transaction makes `CLIENT REPLY OFF` safe: a refused write aborts it, and nothing is confirmed. This rests on the server's behavior, not on a documented promise.
Two runs checked it: with a 100 ms flush, the median write was visible after 537 ms; and a power loss of all three nodes lost no confirmed write.

One run of 8 s each on a 32-vCPU machine. **The host was busy during the first sweep** (up to 1,436 s of waiting vCPUs in 157 s), so only the CPU figures
at saturation and the rows marked quiet say much. The default of 3 batches in flight is a guess between the values tried.

| writes/s | primaries | in flight | visible p50 / p99, ms | server CPU, µs |
|---|---|---|---|---|
| 16,800, quiet, outside a kill and a pause | 2 | 64 | 3.9 / 32 and 4.4 / 35, recovery included | 157, 155 |
| 16,800, quiet, outside a kill | 6 | 64 | 5.0 / 12 | 267 |
| 76,600 | 2 | 64 | 1,845 / 2,651 | 50 |
| | 2 | 2 | 21 / 152 | 52 |
| | 6 | 64 | 27 / 275 | 97 |
| | 6 | 1 | 13 / 181 | 80 |
| 122,000 | 6 | 64 | 14 / 117 | 66 |

Six primaries raise the throughput and cost more CPU, since 18 processes each batch less. A short window seems to help under load, because waiting writes coalesce.

Sentinel with `down-after` 200 ms, to match etcd, failed on a loaded machine: each promoted primary was declared down within 300 ms, the role went back and forth,
and 437 confirmed writes were lost. With 500 ms, a kill, a pause and a partition lost none, and took 2.1 to 3.9 s. A killed or paused replica cost about 230 ms.

Not tried: cluster mode, whose failover may be faster than Sentinel's, and Valkey 9.2, whose source has an fsync that does not block the event loop.

## etcd and NATS

etcd's watchers now use followers, so a leader's death reloads nothing: a kill cost 529 ms at 16,800 writes/s, against about 1,600 before, and 308 ms at a quarter of that.
A follower's death still reloads its watchers' keys (289 ms at a light load). We did not resume watches by revision: the watches of one stream can be at different revisions.

At 15,300 writes/s on the busy host, one run each:

| store and options | visible p50 / p99, ms | server CPU, µs |
|---|---|---|
| etcd | 24 / 63 | 712 |
| etcd, `lanes=1`, `GOGC=400` | 52 / 522 | 763 |
| etcd, `processors=8`, `GOGC=400` | 26 / 64 | 741 |
| NATS, `GOGC=400` | 45 / 153 | 601 |
| NATS, `buckets=2,lanes=1,processors=8`, `GOGC=400` | 22 / 59 | 639 |
