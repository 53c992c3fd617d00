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
at saturation and the rows marked quiet say much.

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

## A second author's tuning

One 8-vCPU machine ran 3 nodes and 20 clients, for 5 s with `--data-share 0.005`. Runs that lost over 3% of their CPU time to the host are left out, unless marked.
None of this was confirmed on 32 vCPUs. A p99 varies severalfold between equal runs here, so the p50 says more.

### Valkey

A server reads about 16 KiB from a client in one loop iteration, and with `appendfsync always` each iteration has an fsync. We expected that to cap a busy
writer's one connection, and more connections did help. The old and new defaults, alternating, every run listed:

| writes/s | defaults | visible p50, ms | visible p99, ms | server CPU, µs |
|---|---|---|---|---|
| 7,660 | 1 lane, 3 in flight, 256 MB backlog | 3.8, 3.6, 3.7 | 7.7, 7.2, 8.4 | 205 |
| | **8 lanes, 64 in flight, 10 MB backlog** | 3.3, 3.0, 2.7 | 4.7, 9.2, 7.5 | 192 |
| 30,600 | old | 22, 21, 21 | 133, 109, 59 | 71 |
| | **new** | 8.6, 8.6, 7.7 | 16, 20, 15 | 63 |

Each option by itself, as visible p50 / p99 in ms for each run:

| change | 7,660 writes/s | 30,600 writes/s | kept |
|---|---|---|---|
| Old defaults | 3.8 / 8.3, 3.6 / 7.6 | 14 / 48 | |
| 1 in flight | 4.5 / 9.2, 4.3 / 8.1 | | no |
| 64 in flight | 3.4 / 8.7, 3.8 / 7.1 | | yes |
| 4 lanes | | 12 / 40 | |
| 64 in flight and 4 lanes | 2.9 / 6.1, 3.4 / 8.1, 3.5 / 6.8 | 11 / 39 | |
| 64 in flight and 8 lanes | | 8.6 / 15, 24 / 287 | yes |
| 64, 8 and the default backlog of 10 MB | | 8.5 / 15, 10 / 31 | without faults |
| 64, 8 and `disable-thp no` | | 9.9 / 48, 19 / 104 | no |
| 64, 8, `disable-thp no` and huge pages in jemalloc | | 9.3 / 38, 8.0 / 74 | no |
| 64, 8, 10 MB backlog, `disable-thp no`, `latency-tracking no` | | 10 / 33, 7.9 / 18 | no |
| 2 primaries, with 64 in flight, or 8 and 4 lanes at the higher rate | 3.6 / 9.2, 4.1 / 9.8 | 12 / 81 | no: 50% more CPU |
| A second primary for the classes without subscribers (`21b7162`) | 4.4 / 9.0, 4.0 / 11 | 23 / 91, 19 / 127 | no |

We expected most from the last row, since those classes write most of the bytes. It probably failed because all servers share one disk and 8 cores.
At 38,200 writes/s the order of primaries reverses: one gave 24 / 92, and two 12 / 46, in one run each.

Two runs with less durability show what the fsyncs cost at 7,660 writes/s: p50 was 2.2 ms with none on the primary, and 1.05 ms with none at all.
Syncing on both replicas instead would overlap the two fsyncs. We did not build it: after a total power loss the primary would return with the shortest log and overwrite both.

The fsync outside the event loop is not in release 9.2.2, only in later source. Cluster mode sends `PUBLISH` over its bus instead of the replication
stream, so a message would prove no fsync. Both facts are from the source.

### Failover

`peak-*.json` at 4,200 writes/s, one run each:

| store | kill, ms | pause, ms |
|---|---|---|
| Valkey | 2,753 | |
| Valkey, Sentinels that ask each other every 100 ms instead of 1 s (chosen) | 2,621 | 2,687 |
| NATS | 18,350 | 17,302 |
| etcd | | 350 |

Sentinel's log of one kill shows 0.6 s to agree, 0.2 s to promote, and 0.9 s until it notices the promotion and attaches the other replica: its `INFO` period
is a constant. The subscribers' reload takes the last second. NATS took 7 to 10 s at 1,500 writes/s; its reload saturates the machine at the higher rate.

etcd's run had 5 violations, whose kind was not recorded; three further pauses had none. The driver treats a member as readable as soon as it answers, so a
resumed one that is still behind is our unconfirmed suspect.

The NATS driver gave wrong answers in these tests, for three reasons of its own. The two runs above, and three at the lower rate, had none after the fixes.

- A listing omitted keys that were overwritten meanwhile, and the driver took them as deleted. It now reads each one.
- A listing could come from a replica that was catching up. It now continues to the leader's last message.
- A retry was coalesced with a later write, so the first one's message ID was never stored, and a resumed server forwarded it over the later one. A batch is now repeated unchanged.

### etcd and NATS

At 7,650 writes/s, one run each. Both nearly saturate the machine, and no option clearly lowered latency.

| store and options | visible p50 / p99, ms | server CPU, µs |
|---|---|---|
| **etcd**, 2 lanes, 4 processors | 19 / 51 | 542 |
| `GOGC=400` | 285 / 569 | 673 |
| `GOGC=400`, 1 lane, 2 processors | 26 / 139 | 520 |
| `GOGC=400`, 8 lanes, 2 processors | 178 / 326 | 600 |
| `GOGC=400`, 4 lanes, 8 processors | 42 / 281 | 626 |
| NATS, 4 buckets, 2 lanes | 14 / 34, 23 / 110 | 551, 547 |
| `GOGC=400` | 15 / 38 | 552 |
| `GOGC=400`, 1 bucket, 4 lanes | 16 / 37 | 408 |
| `GOGC=400`, 2 buckets, 1 lane, 8 processors | 16 / 56 | 526 |
| `GOGC=400`, 2 buckets, 4 lanes | 14 / 33 | 510 |
| **2 buckets, 4 lanes**; the host took 4% | 24 / 59 | 497 |
