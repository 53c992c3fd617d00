# Secondary paths

We timed every path beside the main workload, and worked on those that missed a target: range copy, disk bytes without
compression, and restart. [secondary-runs.md](../measurements/secondary-runs.md) has the figures that followed. The machine had a
load average of 30 to 75 throughout, so a difference under about 20% in time is noise.

## Index shards correlated with slots: fixed

Found by reading, not by a benchmark. The index's hash table chose its shard from the top 8 bits of the key's hash, and the slot is
the top 16. One node of 60 holds a twentieth of the slots, so it used 13 of 256 shards. The benchmark hid this, because its keys
covered the whole ring; they now lie in one arc. Alternating runs with 10 million keys:

| shard bits | keys moved by the last resize | its duration, ms | restart, s |
|---|---|---|---|
| 56 to 63 | 559,931 | 5.8, 5.9, 6.5 | 14.0, 11.6, 13.1 |
| **32 to 39** | 32,773 | 0.9, 5.2, 0.9 | 11.0, 10.9, 12.7 |

## Restart: two attempts, neither kept

A profile gave 31% to the checkpoint, 37% to the log and 32% to building the ordered sets.

| change | without, s | with, s |
|---|---|---|
| Prefetch the replayed keys' cells in the final merge (comparisons were 12% of the profile) | 11.0, 10.9, 12.7 | 11.0, 10.9, 12.7 |
| Read 8 MiB at a time instead of 1 MiB | 12.6, 13.5, 11.0 | 12.1, 11.1, 10.9 |

The second may be a small gain; repeat it on an idle machine. No single function dominates, so 3 s needs recovery on several cores.

## Cleaning threshold: 65% while there is spare space

Without compression the steady state missed the target of 6. By estimate, a replica's 2.1 bytes were 1 for the value, 0.1 for
operations and footers, 0.07 for padding, and the remaining 0.9 for the cleaner. One run each, not alternated; the counts are of bytes, not time.

| garbage allowed | disk bytes for each logical byte, steady state | whole run | files for 645 MB of live data |
|---|---|---|---|
| 40% | 6.2 | 6.5 | 1,168 MB |
| **65%** | 5.2 | 5.7 | 1,320 MB |

The second run made fewer commits (about 570 a second against 780), which explains under 0.1 of the gain. The higher limit applies
only while the free space exceeds the live bytes, so the disk that a node needs is unchanged.

## Range copy: fetch in the source's file order

### Pacing constants: not the limit

The first guess was that they limited the copy. Alternating runs, MB/s:

| change | values | without | with |
|---|---|---|---|
| 128 keys in a fetch instead of 1,024, to overlap the source's reads with the receiver's appends | 1 KB | 37, 44 | 45, 45 |
| 16 fetches outstanding instead of 8, and 64 MiB unsynced instead of 16 | 32 KB | 404, 431, 329 | 408, 403, 410 |

A join with almost no data took 86 ms in a tmpfs, so the controller's steps are not the cost either.

### The limit was one random read for each key

A copy went in slot order, which is random in the source's files. Direct reads of 4 to 16 KB on this disk, at a depth of 32 to 96,
gave 23,000 to 40,000 a second, for 65 to 81 µs of CPU each. That matched the 27,000 keys/s of [scale.md](scale.md), and no
pipelining could pass it. Two designs read in file order:

| design | verdict |
|---|---|
| The source streams its segments, and the comparison runs afterwards | Not built. It needs state on the source and a map from locations to keys, and it resends everything after any restart of the copy. |
| **Compare first. The source adds each value's location, and the follower sorts what it lacks** | Built. The source stays stateless, only differences travel, and voters' resyncs gain too. |

The queue holds names, not states, so a fetch still returns the current state and the purge rule is unchanged. An element is
smaller than the key's later index entry, and the comparison pauses at 8 million of them. The price is that no value moves until the
comparison ends: 0.2 s for 190,000 keys. Alternating runs, MB/s:

| values | slot order | file order | under writes: slot order | file order |
|---|---|---|---|---|
| 1 KB | 34, 47, 48 | 129, 122, 99 | | |
| 3 KB | 127, 127, 152 | 245, 234, 217 | 74, 71, 74 | 119, 121, 94 |
| 10 KB | 256, 360, 270 | 390, 382, 352 | 124, 147, 153 | 153, 169, 152 |
| 32 KB | 477, 516, 424 | 410, 442, 540 | | |

These columns also differ by smaller changes that were not timed one by one: copied values bypass the source's cache and use one
reused buffer, keys are prefetched, a node spreads its copies over sources, and the index became faster meanwhile. File order with
only the cache bypass gave 92 MB/s against 29 at 1 KB (one run each, keys written in order). With 32 KB values there is no gain.

The first version had a bug that 5,000 seeds missed, since only a tenth of them change membership: a connection lost during the
wait for the disk after the last fetch restarted a finished comparison, whose slot wrapped to 0. `TestCopySurvivesLostConnection`
covers it, and the source now refuses requests outside the range.

Tried afterwards, none kept. Alternating runs, MB/s:

| change | values | without | with |
|---|---|---|---|
| Join reads across gaps of 4 KB instead of 16 | 3 KB | 299, 279, 253 | 210, 246, 215 |
| Across gaps of 64 KB | 3 KB | the same runs | 178, 226, 163 |
| 8 frames in flight instead of 4 | 10 KB | 458, 496, 461 | 391, 430, 378 |
| Segments of 64 MiB instead of 16 | 10 KB | the same runs | 404, 425, 382 |
| No pause for pulls, which empty the pipeline every 200 ms | 10 KB | the same runs | 423, 457, 527 |

The target stays out of reach for 3 KB and less on one shared disk, because each source reads its other ranges' values as gaps. One
pass for all the ranges that a source sends would help where they share a source. After that the receiver's loop is the limit: of
its 8 µs for a key, 2.4 are the two ordered inserts and 1.9 are decoding.

## Handoff latency

The machine's noise exceeded the effect, so we looked for the cause with two methods that do not depend on it.

**The protocol is not the cause.** We expected rejected proposals at each epoch change to wait for the next pull. In the simulator,
with production timeouts and 4,000 writes/s, the p99 of the second with a whole join or leave was 2.03 to 2.09 ms, against 2.02 to 2.05.

**Long callbacks were.** A build that logged each callback's thread CPU time, and a profile, found these:

| stall | before | after |
|---|---|---|
| At each split or merge, each client read every entry of its views to find its slot. The slot is now in the loop's state array, and the cells are copied in place. For 100,000 keys: | 25, 25, 25 ms | 3.6, 3.7, 4.3 ms |
| Each report to the controller, sent at every step of a handoff, summed all the node's slots | 0.38 s of CPU in one join | Sums for 128 slots each; absent from the profile |
| A comparison step under writes, background comparisons included | 2,048 keys | 256; not timed by itself |
| A copy was paced only after a pull of its own range had returned a change | | Paced from the first reply, by the writes of both nodes; not timed by itself |

Together, on `join-leave`, as the worst handoff second over the p99 outside handoffs: 0.9, 2.1, 5.3, 2.9, 3.4 and 3.6 before; 0.9,
1.5 and 1.2 alternating with the first three of those; and 1.8, 2.0, 1.8 and 2.1 later, when the healthy p99 was lower. The rest is
probably the shared disk; that was not isolated.

### Pace against latency

Each paced fetch of 256 KiB waits for a commit, so a copy slows down as the node's commits do. `BenchmarkPacedCopy`, 10 KB values,
three copies at once, alternating runs:

| fetches outstanding for each copy | MB/s | save p99 during the copy / before it |
|---|---|---|
| **1** | 138, 130, 166 | 1.2, 0.9, 1.9 |
| 2 | 183, 225, 173 | 1.6, 1.3, 1.8 |
| 4 | 273, 249, 243 | 2.1, 2.5, 3.3 |
| unpaced | 360, 358, 361 | 4.0, 5.8, 3.1 |

Commit 7bcdd2c shared three fetches among a node's copies, so that a lone copy would run faster; the figures under writes in the
table of file order are from it. A leave has several receivers with few copies each. It shortened that from 1.0 to 0.8 s, but raised
`join-leave`'s ratio from 1.8, 2.0, 1.8 and 2.1 to 2.2, 2.2, 2.7 and 2.2, so 18fdc89 removed it. A controller that follows
the measured write latency was not built.

### Stalls of seconds in `handoff-source-wiped`

Some runs reported 1.8 to 2.7 s for keys with a quorum. We first guessed that the benchmark counted a wiped node as a voter once it
restarted. A list of the slow writes showed otherwise. All were in ranges with two voters, one of which was about to be wiped. They
were scheduled up to 180 ms before the wipe, in the first moments of the copy, and were still in flight when it came. The benchmark
allows 50 ms for that, so it counted them as having a quorum. They had none until a learner had finished its copy.

The benchmark is unchanged. A learner now leaves a disconnected source after 200 ms instead of 1 s, and a range with no quorum
copies unpaced. With file order, that shortened the outage from 3.0 s to between 0.8 and 1.3 s, and the reported window was 61 to 115 ms in 5 runs.

## Versions of coalesced writes

Not a speed matter, but fixed in the same work. When a recovery rewrote a batch's record at `2.1`, the writer repeated the batch and
acknowledged its older, coalesced write as `3.1`. The obvious fix, always using the batch's first versions, has the mirror
fault: if the recovery rewrote the *preceding* value, that older value would be above the coalesced write. The writer now keeps the first versions
only if phase 1 finds the batch's own contents. `TestCoalescedVersionIsOrderedWithRewrittenRecords` has both cases.

## Handoff on an idle machine

The worst second's visible p99 over the healthy one, in `join-leave` with 1% of its inactive keys: 1.7, 1.8 and 2.3 with three shared fetches (`bd77a8b`), and
1.7, 1.6 and 2.1 with one for each copy (`18fdc89`), on different machines. On a busy machine the latter gave 1.8, 2.0, 1.8 and 2.1.
