# The cleaner's pace follows its backlog

## Problem

The manual sizes a disk at twice a node's values, and promises room for a third more. A disk that holds that third is 1.5 times its live bytes.
At `0b590d3` such a disk filled at 7,500 overwrites/s of 5 to 10 KB, Helmsgate's rate for a node. A model found it with a prototype of the benchmark below: saves took up to 19 s.

The cleaner ran one step of 256 KiB at a time: read, write durably, log, wait 2 ms. That gave about 35 MB/s, where this load needs about 65. It dropped the wait only at twice
its garbage limit of 40%, and a disk of this size is full before that. Its limit also ignored the free space.

## Options

| option | result |
|---|---|
| Enlarge the one step with the excess garbage, up to 4 MiB | The prototype. Never full, with saves of 4 ms at p50 and 54 ms at p99 on a busy disk. Rejected: a sync can wait behind the whole step, and the loop prepares 4,096 moves at once |
| Ask for a larger disk in the manual | Rejected: any rate above the cap fills any disk |
| **Keep the step, and run up to 8 at once** | Chosen |

The backlog is the garbage past the limit, or the garbage that would restore a headroom of a sixteenth of the live bytes plus 8 segments, whichever is more.
Each 1/256 of the live bytes, plus half a segment, allows one more step. Without a backlog the cleaner works as before. The scan of the index grows by the same factor, since no value moves during it.
Each step reserves its blocks when it starts, so steps can end in any order. A failed step leaves its blocks as garbage.

## Measurements

`ringkv-bench steady`: three nodes with 3.0 GB each on ext4 volumes of 5.08 GB, for 100 s. The figures are of the second half, in the order of the runs. The machine had 32 cores, a load average of 35 to 250, and one disk for all its users.

| build | writes/s | samples with a full disk | save p50 / p99, ms | files / live | cleaner, MB/s |
|---|---|---|---|---|---|
| new | 7,500 | 0 | 4.1 / 24 | 1.48 | not recorded |
| `0b590d3` | 7,500 | 0, but 50% at 40 s | 2.4 / 12, but 1,990 at 40 s | 1.63 | |
| new | 7,500 | 0 | 5.3 / 38 | 1.49 | 68 |
| `0b590d3` | 7,500 | 20% | 9.7 / 7,930 | 1.63 | |
| new | 7,500 | 0 | 5.6 / **17,039** | 1.53 | 47 |
| `0b590d3` | 7,500 | 33% | 586 / 11,993 | 1.63 | |
| new, 60 s | 15,000 | 0 | 2.7 / 11 | 1.47 | 132 |
| `0b590d3`, 60 s | 15,000 | about 40% | about 10,000 / 17,000; over 10,000 writes refused | 1.63 | |

In the third new run, saves and cleaning both nearly stopped for the last 20 s, with no full disk; its earlier intervals had a p99 of 9 to 120 ms. The likely cause is another user of the disk, but that was not traced.
A goal of 5 ms at p99 was not shown on this machine. Both builds write 2.1 to 2.4 bytes for each saved byte. The headroom and the steps were not measured apart, and 100 GB did not run.
These volumes still had the page cache. [real-bytes.md](../measurements/real-bytes.md) has later runs without it.

## Work on the loop

At 100 GB, `SelectVictims` sorted 10,300 segments on the loop in 4.2 ms, at each maintenance. A search for such work found more:

| work | now |
|---|---|
| Summing the garbage, and sorting the segments | The table keeps the sum. Segments are scored 256 at a time, and sorted off the loop |
| Two passes over all segments at each maintenance, to truncate the log and to find empty ones | Two cursors, and a list of the emptied segments |
| A pass over the pool, of up to an eighth of all files, at each sync | It ends at the second written file, and the pool has at most 256 |
| The scrub listed all files, twice | 256 at a time, and only the retained log |
| A plan in file order inserted each segment into a sorted slice | A B-tree |
| The background scrub scanned the index once for each 131,072 keys | At most about 64 times |

**Not changed.** One of the 256 shards of the hash table grows at once: 0.34 ms at 10 million keys and 0.83 ms at 25 million, in a microbenchmark. Smaller shards would add a cache miss to every lookup.
The end of a checkpoint or a snapshot also releases all of its segments at once, at a few instructions each.

## The scrub

The "hourly" scrub read 1 MB/s, so a pass over 250 GB would have taken three days. An hourly pass would need 70 MB/s.
It now schedules its steps to end within 11 hours, which with the hour between passes reads each value once a day. It counts all bytes of the files, so it reads at most 13 MB/s at 250 GB (computed).
`TestBackgroundScrubEndsWithinItsPeriod` checks the rule at a small scale.
