# An independent check of the main path

A model that wrote none of the product checked five changes of 0.5 on real processes: deltas, the end of batching cycles, the release
of a record by any two voters, the router with its rack preference, and tick mode. The machine was shared, with a load average of
45 to 90 on 32 cores, so no time here is a benchmark.

It found no wrong answer and no lost write. It found one late view, and fixed a probable cause.

## What the manual promises

| change | promise | checked by | result |
|---|---|---|---|
| All five | P1 to P8, commits, expiry and backups hold as before: no version goes back, no saved write is lost, lag is never understated | promisecheck | Held |
| All five | Lag is under 1 s in a healthy cluster | promisecheck | Broken once, [below](#the-late-view) |
| Deltas | Every reader gets the whole value | `-profile edits`, byte for byte: views, plain reads, scans, acquisitions, the agent, the C library, and `export` with `import` | Held |
| Deltas | They apply to puts of 256 bytes to 1 MiB | One changed byte, 10 puts of each size | 255 and 1,048,577 bytes were sent whole. 256 to 1,048,576 took 42 to 55 bytes |
| Deltas | Clients of 0.4 get plain values | The upgrade run | Held |
| Any two voters, no cycles | Views show only saved writes | promisecheck's kills, wipes and restored directories | Held. SIGKILL keeps the page cache, so only the simulator can show a release before a sync |
| Racks | Traffic leaves the rack only for a hedge or a failure, and returns within seconds | 3 nodes in 3 racks, and `CrossRackBytes` | Healthy: 3.7% of a writer's bytes and 0.3% of a reader's left. With the rack's node paused, no call failed. 3 s after it resumed: 3.4% and 0.1% |
| Tick mode | Lag includes the wait for `Poll` | 23,210 reads, each against the time at which the next version was acknowledged | None understated. The oldest was 147 ms stale, and the highest lag 181 ms |
| Tick mode | A stalled loop keeps its lease, and its views stay current | promisecheck's game loop; stalls of 3 s with a lease of 1 s, after announced delays from -1 ns to the maximum | No lapse. A write without `Poll` completed in 53 ms after an announced 33 ms, and 133 ms after an announced hour |

## The harness did not cover them

A counter in the writer showed that **none of 120,000 writes of the `mixed` profile became a delta**: its values are random or
zeros, of random sizes. No client called `Poll`, no node had a rack, and in the upgrade run each release read only its own keys.
So promisecheck gained `-profile edits`, `-racks` and a game loop, and the upgrade run gained keys that both releases read and take from each other.
With `edits`, about half of all writes are deltas, and a third of the value bytes is sent. The load keeps its forced moves, TTLs, deletes and commits.

Two planted defects show that the new checks can fail. A view that changed one byte of every 64th delta gave 246 `checksum` violations.
A loop that stayed parked for the whole announced delay gave `healthy-lapse` and `healthy-lag`.

## Runs

All have `-profile edits`. Seeds 502 to 505 and the first run of 506 had the invariants on.

| seed | flags | saved writes | reads | violations |
|---|---|---|---|---|
| 501 | 6 nodes, 60 s | 241,518 | 1,308,638 | 0 |
| 502 | 8 nodes, `-racks 4`, 100 s | 332,293 | 1,819,638 | 0 |
| 503 | 5 nodes, `-network -corruption`, 100 s | 252,705 | 1,554,742 | 0 |
| 505 | 5 nodes, `-relays 3 -tls -fault-gap 2s`, 90 s | 313,161 | 1,629,791 | 0 |
| 506 | 6 nodes, `-racks 3`, 90 s | 469,178 | 2,130,327 | 2 reads, `healthy-lag` |
| 507 | 6 nodes, `-slow-link`, 60 s | 264,106 | 1,290,048 | 0 |
| 506 | The same as before, after the fix and with 80178ca4 | 343,198 | 1,802,770 | 0 |

Besides kills and pauses of one, two or all nodes, they had 5 wipes, 2 joins and 8 removals. Nodes had data segments, so the cleaner ran.
The game loop stalled 183 times, for up to three leases, and never lost its lease.

The upgrade from 0.4 ran with 5 nodes and SIGKILL, and after the fix with 4 and SIGTERM. No call failed and no value was misread by the Go
client, the agent, the C library or the `export` of 0.4. In the first, the writer of 0.5 sent 0.7 MB for 206 MB of values, so they were deltas.

## The late view

In seed 506, all four remaining nodes exchanged their addresses. `status` was healthy at 35.18 s, and the agent's writes resumed at 35.83 s.
Its view of one range followed only at 36.22 s, 40 ms after the second that the check allows. Until then it reported the lag since the outage.

The code showed a delay of that size. A client that learned a node's new address still waited for the backoff of its dials to the old one, up to 500 ms,
and a stream that was sent to this node waited as long. A new address now ends that backoff. `TestMovedNodeIsDialedWithoutTheBackoffOfItsOldAddress` fails without that.

The run has no trace of the agent's dials, so this cause is inferred. One passing run of a seed proves little, since runs differ.
The agent also took about 0.7 s to find the new ring, which is unchanged.

## Not checked

Power loss, slow and full disks or an overload with edited values, the archive, C#, `Poll` through the C library, a rack in another region, latency and CPU time.
CI's short promisecheck run has the game loop, but uses the `mixed` profile, so it has no deltas.
