# The write path: latency against CPU

## Problem

The main number is p99 write-to-visible latency; the second is writes for each core. At the [baseline](../measurements/baseline.md), `helmsgate-small`
had a p99 of 9 to 18 ms and cost 375 µs of server CPU for each write, of which 54% was system calls: about 8 socket writes of 12 µs each, and
group commits. A node's loop flushes whenever it has output, so its CPU use is nearly constant from 15,000 to 100,000 writes/s, and
only the batches grow. A CPU gain therefore shows at saturation, and hardly at all at a fixed moderate load. I learned that late.

Unless stated, runs are `helmsgate-small` with 1% of its inactive keys and no faults, 5 to 8 s each, alternating, on an otherwise idle 32-vCPU
virtual machine. "Load" multiplies its 15,300 writes/s. Cells list every run.

## Protocol alternatives

Commit 495da25 selects each of these with an environment variable. Load 1.

| variant | visible p50, ms | visible p99, ms | server CPU, µs a write |
|---|---|---|---|
| **Default** | 4.1, 3.6, 3.2 | 15.1, 11.5, 12.4 | 342, 341, 341 |
| The origin's fsync before the entry leaves | 5.0, 5.7, 4.4 | 13.9, 14.1, 13.9 | 326, 309, 319 |
| One pull outstanding | 4.4, 5.8, 3.6 | 10.8, 15.1, 9.4 | 326, 296, 324 |
| Origins spread over a range's voters | 3.4, 3.7, 3.2 | 11.4, 12.6, 10.6 | 367, 356, 359 |
| Deliveries coalesce for 150 µs a batch, not 50 | 4.1, 4.0, 3.8 | 12.1, 13.6, 8.8 | 331, 328, 325 |
| No coalescing of deliveries | 3.2 | 10.7 | 336 |
| Plain polling every 200 ms | The initial load did not finish in 60 s | | |

**Sending before the fsync** saves about 1.3 ms at the median and costs 7% more CPU, for the message that tells voters that the origin is durable.
It does not halve the latency, because the two fsyncs are only half of the path. It changes an invariant: a voter may hold a record that its
origin loses, so a voter exposes one only after that message. The simulator ran both orders, and a mutation checks the rule. The other order stayed
behind a switch until commit bd77a8b; no flag set it.

**One pull outstanding** batches a little more and has a worse median. The p99 column cannot separate it from the default: the host's noise
is larger than the effect. The median decided, and a real network's round trip would add to its cost.

**Polling** makes each step of a write wait up to 200 ms, and a first write takes two steps. It was not worth a second run. Pulls therefore stand
open for proposals, and timed pulls only repair and give barriers.

**Spread origins** make a node talk to 4 neighbors for each commit, not 2: 15% more socket writes. A key's origin is the voter in the middle of whose arc it lies.

**The holder table** lets a pull skip entries that the puller voted for. I built it for CPU, and that guess was wrong: at load 2.5, 163, 161, 166 µs with it
and 158, 164, 166 without. It stays because it takes traffic between nodes from 2.28 to 2.18 bytes for each byte, and the limit is 2.2.

## Batching

| variant | load | visible p50, ms | visible p99, ms | server CPU, µs a write |
|---|---|---|---|---|
| **Default** | 1 | 3.4, 3.2 | 12.3, 10.1 | 334, 331 |
| Two group commits in flight | 1 | 3.8, 4.1 | 10.6, 12.0 | 351, 367 |
| **Default**, a later commit | 1 | 3.1, 3.2, 3.2 | 7.1, 7.1, 7.3 | 325, 323, 326 |
| The loop pauses 10 µs for each socket write | 1 | 3.4, 3.8, 3.6 | 7.1, 9.9, 8.0 | 306, 311, 310 |
| 25 µs | 1 | 4.2, 4.1, 3.6 | 9.8, 8.1, 10.9 | 273, 265, 247 |
| **No pause** (both rows with profile-guided optimization) | 6.5 | 20, 13, 13 | 77, 46, 56 | 70, 68, 68 |
| 10 µs | 6.5 | 53, 27, 31 | 197, 78, 97 | 69, 69, 69 |

A second commit in flight made each commit slower on the shared disk, 1.3 ms against 0.9, which cancelled the shorter wait.

The pause (commit 43ec1b2) looked free in its first two runs: p99 8.4 and 8.7 ms against 12.3 and 10.1, for 20% less CPU. Three more runs reversed
that. It saves CPU only while CPU is spare, and at capacity it saves none and doubles the latency. So the policy has no setting: a commit starts as soon as
the last one ends, and a batch is whatever arrived meanwhile.

## CPU at saturation

| change | load | visible p99, ms | server CPU, µs a write |
|---|---|---|---|
| Before (one run each) | 3, 4, 5 | 26, 58, 78 | 144, 111, 93 |
| [Prefetching, no hash maps and no prewriting in storage](storage-engine.md) | 5 | 49, 50 | 87, 89 |
| The same, with huge pages | 5 | 32, 27 | 86, 87 |
| The same, with profile-guided optimization and no huge pages | 5 | 38, 34 | 87, 88 |
| Huge pages | 6.5 | 222, 59, 50 | 71, 68, 69 |
| Huge pages and profile-guided optimization | 6.5 | 77, 46, 56 | 70, 68, 68 |
| `GOMAXPROCS=4`; `GOGC=400` (one run each, against 26 ms and 144 µs) | 3 | 27; 35 | 142; 143 |

I had dismissed huge pages after they gained 2% of CPU at load 2.5. The gain was there, as smaller batches: at load 5 they cut the p99 by 40%.
Profile-guided optimization adds about 1% to them, which does not pay for a binary profile in the repository and a slower build.

Prewriting new segments was meant to spare each commit a metadata update. With it, p99 was 15.1, 11.5, 12.4 ms; without it 10.5, 9.1, 8.0,
and half the disk bytes. Its own writes delayed the commits.

An overloaded node spent 17% of its time growing the buffer of a 1 MiB exchange. Buffers now double, and an exchange ends at 128 KiB. That was
not timed by itself.

The benchmark's 40 clients share one Go scheduler, which took 36% of that process's CPU. With 192 processors, so that each client blocks in its own
`epoll_wait`, p99 was 9.8 and 9.2 ms against 12.3 and 10.1, with the same median. The default stayed, for all stores alike.

## A pull that never drained

On a machine at a load average above 80, a restarted node never became ready. A pull carried at most 1,024 keys for each round trip, so a slow enough
round made the cursor fall behind for good, and no barrier completed. `TestVoterCatchesUpWhenWritesOutrunOnePageForEachRoundTrip` reproduces that with a
slow network. The page now doubles, up to 8 times its size, while the backlog grows. A larger fixed page would stall the source's loop in every catch-up.

## Writes for each core

Halfway through, I believed that the 2 times target was within reach: 68 µs at load 6.5, against 132 µs for Valkey at load 1.3, where one run had passed 50 ms.
That run was a stall, not its limit. With `WAITAOF` alone Valkey carries load 2 at 84 µs, and saturates near 63 µs, as ringkv does. The target is missed.

## Not built

- Using a client's view sources as its origins would put its writes, replies and deliveries on a third of the connections. I estimate 6% of CPU at capacity, and a less even load.
- The two voters that are not the origin still list each write to each other, about 5% of the profile at load 3. The origin could tell them that all three hold it.
- Submitting commits from the loop, without a worker thread, would remove two wake-ups of about 0.1 ms each from each commit.

## Not explained

One run at load 3 had a single write visible after 650 ms, until its view left the source at the lag limit. One run at load 5, during which the host took 108 s of CPU
time from the machine, had a p99 of 6.9 s and 2,372 changes of source. It predates the fixes in [drain.md](drain.md) and [scale.md](scale.md), which address views that hop between stale sources.
