# Secondary paths

We timed every path beside the main workload, and worked on those that missed a target: range copy, disk bytes without
compression, and restart. [docs/performance-paths.md](../docs/performance-paths.md) has the current figures. The machine had a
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

## Range copy: two attempts, neither kept

The guess was that the pacing constants limited the copy. They do not. Alternating runs, MB/s:

| change | values | without | with |
|---|---|---|---|
| 128 keys in a fetch instead of 1,024, to overlap the source's reads with the receiver's appends | 1 KB | 37, 44 | 45, 45 |
| 16 fetches outstanding instead of 8, and 64 MiB unsynced instead of 16 | 32 KB | 404, 431, 329 | 408, 403, 410 |

A join with almost no data took 86 ms in a tmpfs, so the controller's steps are not the cost either. With 1 KB values in a tmpfs the copy
took 4.1 s and 13 s of CPU. The receiver's loop spent 2.0 s on merging 319,000 keys, most of it in ordered inserts. The sources spent
1.1 s on lookups, 1.6 s on reads and 1.0 s on completing them, which fills their caches. To approach the disk's limit with small values, a
copy would have to send segments in file order and build the receiver's index in bulk, as recovery does. That was not built.

## Handoff latency: not attempted

One run missed the target. A candidate cause, not tested: a learner copies at full speed until one of its pulls has returned a
change, so its first batch of up to 2,048 keys for each range may be unpaced.

## Versions of coalesced writes

Not a speed matter, but fixed in the same work. When a recovery rewrote a batch's record at `2.1`, the writer repeated the batch and
acknowledged its older, coalesced write as `3.1`. The obvious fix, always using the batch's first versions, has the mirror
fault: if the recovery rewrote the *preceding* value, that older value would be above the coalesced write. The writer now keeps the first versions
only if phase 1 finds the batch's own contents. `TestCoalescedVersionIsOrderedWithRewrittenRecords` has both cases.
