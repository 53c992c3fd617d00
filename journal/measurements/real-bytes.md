# Nodes of 2.5 to 10 GB

No node had run with much more data than memory until its cleaner was in a steady state. [`ringkv-bench steady`](../../docs/performance-paths.md#cleaning) now also times an empty node, a restart and a replacement.
Three nodes of 10 GB take 49 GB, which was all that the machines' disks could spare. The goal was a save p99 within twice that of an empty node. **The runs showed no defect of the store, so it is unchanged.**

## What was wrong with the method

- **The volumes had a page cache.** A loop device buffers its image, so every read of the cleaner came from the machine's memory. They now use direct I/O, on allocated images.
- **The first baseline was too kind.** It wrote 2,000 keys at random, so some writes waited for their key's previous one, and the cleaner moved 6 MB/s. It now writes them in turn.

## A twenty-fifth as memory

With `--memory-bytes 400MB` the fill stopped at 762,782 keys, with a full index of 96 MB. [The fixed shares](../decisions/memory-limit.md) leave the store 128 MB of that size, and a million keys need 122 MB, at 112 bytes each.
The index may take 0.366 of the memory less 50 MB, and needs 0.285 of it plus 9 MB at this ratio, so the two meet at 18 GB of data. Halving the growth of the traffic's share would have given 108 MB, and weakened the limits under overload, so it was not done.
The runs of 10 GB had 480 MB instead, and their nodes peaked at 319 to 386 MB. The manual's rule asks for 1.1 GB.

## Runs

Each row is one run. Latencies are a save's p99 in ms, and "empty" is in parentheses for the first baseline. No write failed. Every value was read back, except in the run that a time limit ended during that check.

| GB | machine | empty | steady | cleaner, MB/s | open, s | restart, s; p99 | replacement, s; p99 |
|---|---|---|---|---|---|---|---|
| 10 | Idle, 0.8% steal | 5.5 | **6.3** | 84 | 0.83 | 4.7; 18 | 43; 16 |
| 2.5 | 14 reserved CPUs, quiet disk | 3.2 | **3.2** | 96 | 0.27 | 2.7; 13 | 7.9; 17 |
| 5 | Shared CPUs, quiet at first | (9.0) | 14.7 | 89 | 0.59 | 1.6 with no downtime; 42 | 17; 24 |
| 5 | 14 reserved CPUs, busy disk | 24.6 | 45.8 | 86 | 0.42 | 12; 250 | 25; 89 |
| 2.5 | A tmpfs, busy CPUs | (8.8) | 107 | 88 | 0.49 | 4.5; 62 | 8.1; 19 |
| 2.5 | Load average of 100 | (12.5) | 146 | 74 | 1.35 | 27 with no downtime; 1,163 | 17; 35 |
| 10 | Load average of 50 to 100 | (7.0) | 89 | 81 | 2.8 | 20 with no downtime; 438 | 112; 250 |

In the busy runs the baseline is from a quieter minute: the last one already had a p99 of 31 to 71 ms before its cleaner started. The cleaner kept up in all of them, with files of 1.43 to 1.54 times the live bytes.

**On a contended disk, a returning node of this fullness can fill its disk.** Three of the busy restarts had a full disk in 1 to 7% of their samples, probably since the catch-up outran the cleaner's eight steps.
The node then waits for its cleaner, and its restart took longer than a replacement in one run. It did not occur in the quiet runs, and was not traced further. A downtime of a minute would miss more than the headroom of any of these nodes, and was not run.

The cleaner starts with a burst of 120 to 170 MB/s for about 10 s, since its first victims are still two thirds live. On the idle machine that did not raise the p99.

## The extrapolations

- **Opening** is the line through the quiet runs, 0.075 s for each GB. A store of 10 million small keys opened in 4.2 to 5.0 s, so 8 s for 100 GB is plausible.
- **A restart** adds the catch-up, which took 3.9 s for 5.8 s of missed writes. That scales with the downtime and the opening. It omits the scans of a larger index, which each round of a transfer repeats.
- **A replacement** ran at 316, 296 and 232 MB/s, while the one disk also carried all three nodes' 0.8 GB/s. The range is that of those rates. A node of a larger cluster copies three ranges from several disks, under the same pacer.
- The cleaner's work for a write depends on the share of garbage, and not on the size. Its latency at 100 GB is not extrapolated.
