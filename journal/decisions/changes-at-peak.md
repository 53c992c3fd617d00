# Resizes and second failures at peak

## Problem

A resize, a rolling restart and an export at peak had never run on an idle machine. Their goal for the worst second's visible p99 is 200 ms.
The first runs gave 8.8 s for doubling and 8.3 s for halving, with the nodes on one disk. A slow disk had [cost up to 11 s](repair-floor.md#measurements), and a dead node's neighbor 2.7 s.
In a stress test, 100 views of 40,000 keys on 1 Gbit/s lagged by 1 to 2.8 s while 6 nodes became 12.

## A copy's queue in the log

The simulator repeated the halving, with disks of 14 to 22 MiB/s. A write then took 1.5 s at its origin, and each retry waited as long again.
A transfer kept 32 chunks of 256 KiB that were not durable, and a node receives three. **Votes wait in the same log, behind those 24 MiB.** The pacer limits a rate, starts at 256 MiB/s,
reacts after 200 ms and has a floor, so it could not bound that queue. The slow disk's 11 s may have the same cause: they began with the spares' copies, and with commits of up to 99 ms.

The rule: a node's paced copies keep only as many chunks in flight as its disk syncs in twice its idle latency plus 10 ms. The limit follows from each chunk's sync by Little's law, and grows by at most one for each.

| simulated; 6,300 writes/s, 3 of 6 nodes leave; worst second's p99 of saves, ms | 22 MiB/s | 14 MiB/s, until the load exceeds three disks | joining, 11 MiB/s |
|---|---|---|---|
| Before | 1,143 | 8,390 | 254 |
| A window for transfers | 266 | 531 | 205 |
| **And for a learner's fetches** | 153 | Not run | 94 |

At 18 MiB/s the last step made it worse, from 200 to 352 ms, in the one seed that ran. `TestCopiesThatSaturateTheDisksDelayNoWriteForLong` has small ranges, which are fetched without a transfer: its slowest write took 1,141, 841 and 181 ms.

| option | why not |
|---|---|
| A lower first rate, or a lower floor | No rate suits every disk, and the floor is what repairs 100 GB in 13 minutes |
| Fewer copies at once | One transfer's 8 MiB is already 160 ms of a disk with 50 MB/s to spare |
| Measure from the request, so that the source's queues count too | A source with a saturated CPU would hold a repair at one chunk for each round trip. The pacer already covers the source |
| A second log for copies | Both would still share the device's queue |

All four were rejected on paper. **The cost:** the [floor for repair](repair-floor.md) now holds only as far as the receiver's disk keeps up. A range without a quorum is still copied at full speed.

## Views compared all keys at each step

A view that moves asks its new source for the changes since its cursor. A node discarded that history for all of its slots whenever it gained or lost any, which a doubling does some 70 times.
It now restarts the history only in the slots that it gains. A view also preferred the voter that had just joined, in whose log it had no cursor, and now takes one that it has a cursor for.

| 100 views of 40,000 keys; one run each on a busy machine | 6 to 12 nodes: highest lag, MiB to clients | 12 to 6 |
|---|---|---|
| Before | 1,019 ms, 158 | 1,593 ms, 204 |
| History by slots | 223 ms, 59 | 998 ms, 130 |
| And the choice by cursor, at a load average of 85 | 500 ms, 65 | 858 ms, 108 |

The remaining comparisons follow from ranges so small that all three voters change before the view gets a new cursor (simulated). A split or merge also restarts a view's streams, instead of keeping them until the new ones have reconciled.
That is the probable cause of a doubling's worst second, which is its first, with a lag of 500 ms. [Splits were changed later](splits-at-peak.md).

## An early spare for a dead node

It was [built and removed](repair-floor.md#an-early-spare-for-a-dead-node-built-and-not-kept), because its copies cost the first fault up to 1.5 s. That cost was probably the queue above, so it is back, with two limits.
A range of under 64 MiB gets none, since a second failure stops it for only a quarter of a second. That also left the eight tests that had failed with it unchanged. And an overloaded node is no spare.

It helps where a copy is short. A range of 35 GB gets its spare after 140 s, and a second failure before the end of that copy still waits for the rest.
The price is three copies, and their swaps back, for every outage of over 3 s in a cluster with little data.

## Measurements

`--load-factor 3` on an idle 32-vCPU virtual machine, with all nodes on one disk or in a tmpfs. Each row is **one run**, of 18 to 35 s, and the figure is the worst second's visible p99 over all keys.
No run had a failed read or write, or a violation. "Window" has the window for transfers and the early spare, but not the later changes.

| workload | data | before: ms, steal | window: ms, steal |
|---|---|---|---|
| `peak-double` | disk | 8,847, 27% | 111, 2% |
| | tmpfs | 4,653, 45% | 80, 0% |
| `peak-double-many-keys` | tmpfs | 635, 47% | 101, 0% |
| `peak-halve` | disk | 8,290, 54% | 67, 0% |
| `peak-rolling-restart` | disk | 44, 0% | |
| `peak-backup` | disk | 249, 21% | |
| `peak-rack-loss` | tmpfs | 243 in the first second, and then at most 27; 2% | |
| `peak-slow-disk` | tmpfs | 88, 0% | |
| `peak-slow-disk-then-neighbor` | tmpfs | | 90, 216 after the kill, and 1,049 while both nodes returned; 0% |
| `peak-kill-then-neighbor` | disk | | 28, and 34 after the kill; 0% |

Six more runs had all changes, and the new router and batching. They had no failure or violation either.

| workload | data | ms, steal | |
|---|---|---|---|
| `peak-halve` | disk | 118, 2% | The moves took 9.6 s |
| The same, **without the window** | disk | 99, 11% | 12.8 s |
| `peak-double` | disk | 1,688, 21% | The nodes' p99 for a commit was 61 ms, against 9 in the run of 111 ms |
| `peak-backup` | disk | 2,671, 0% | Commits took 58 ms at p99, and 200,000 requests waited for admission |
| `peak-slow-cpu-then-neighbor` | disk | 475 as the spares' copies ended, and 63 after the kill; 10% | Demoted about 5 s after the fault, 3 s after a new leader's start |
| `peak-repair --server-cpus 0-3` | tmpfs | 264, against 26 to 44 before; 3% | 953 MB in 4.2 s, with the nodes at 95% of their four cores |

- **Real processes have not shown the window's gain.** The one fair pair has none, on a disk that kept up. The runs of 8 s also had 27 and 54% steal. Only the simulator isolates it.
- **Doubling is not robust on one disk.** The load alone writes 400 MB/s there. Each node's window cannot go below one chunk for each transfer, so twelve nodes probably still saturate it.
- **The export misses its goal** in some runs. It was [measured again](#an-export-at-peak).
- A slow link was not run again at this load. At a third of it, on a busy machine, it gave 162 ms, and 29 after the kill.

With a slow disk, every node's writes pass through a loop device and FUSE, in the benchmark's process. The 1,049 ms came with nine copies at once, and were not traced.

## An export at peak

Were the 2,671 ms a regression? 06ac14c5 and 955e6296 ran alternately on one such machine, with `peak-backup --load-factor 3 --duration 16` instead of 25 s.
A wrapper of the binary moved only the backup file, of 1.65 GB, to a tmpfs. The nodes' data was always on the disk. None of these nine runs had a failed write or a violation.

| build | backup file | round | worst second, ms | steal | export, s | commit p99, ms | disk reads + writes, MiB/s |
|---|---|---|---|---|---|---|---|
| 06ac14c5 | disk | 1 | **1,843** | 8% | 15.0 | 69 | 420 to 520 |
| | | 2 | 71 | 3% | 7.5 | 22 | 960 to 970 |
| | | 3 | **430** | 3% | 8.2 | 26 | 880 to 960 |
| 955e6296 | disk | 1 | 110 | 20% | 9.9 | 30 | 760 to 790 |
| | | 2 | **2,163** | 4% | 12.9 | 64 | 490 to 540 |
| | | 3 | 79 | 2% | 7.9 | 24 | 920 to 950 |
| 06ac14c5 | tmpfs | 1 | **811** | 13% | 11.8 | 56 | 470 to 660 |
| | | 2 | 135 | 7% | 9.9 | 40 | 520 to 710 |
| | | 3 | 94 | 1% | 6.8 | 23 | 820 |

The last column is from `vmstat`, and covers only the last 2 to 7 s in which the load and the export both ran.
955e6296 has no run with the file in a tmpfs: the script's time limit ended the first, and left no time for the others.

- **The runs show no regression.** Both builds range from under 100 ms to about 2 s. Three runs each cannot exclude a smaller difference, or a different frequency of slow runs.
- **The file's location is not the whole cause.** One run missed the goal with the file in a tmpfs. Steal does not order the runs either: 20% gave 110 ms, and 4% gave 2,163.
- **The probable cause is the shared disk.** The nodes read 3.7 to 3.8 GB from it in each run, and nothing paces an export by the writes' latency. In the three worst runs the disk transferred little more than half as much as in the best, and commits took over twice as long.
  That is a correlation: the run of 135 ms had a similar throughput, and the 430 ms were one second that the samples do not cover. The disk's own latency was not recorded, and only 5 to 16% of the CPU time was idle.
- Every export raised the p99, from about 10 ms to 40 or more, until it ended.

### Pacing

With the data and the file in a tmpfs, the worst second was 45 ms, so the disk is the cause. A node now passes an export's pages through a pacer like that of transfers, which follows the latency of its own and its neighbors' writes.

| rule | simulated, slowest write on disks of 32 and 12 MiB/s, ms | tmpfs, one run: worst second, and the export's time | idle machine's disk, worst second of each run |
|---|---|---|---|
| None | 212; not run | 45 ms, 6 s | 71 to 2,671, above |
| From 16 MiB/s for each node, and 25% less in each slow interval | 42; 1,029 | 27 ms, 13 s | **4,686** at 19% steal, 79, **2,802** |
| **From 4 MiB/s, and a third of that once writes are four times too slow** | 40; 122 | Not run | **3,375**, 47, 117 |

This time `/proc/diskstats` was sampled, and shows that **the virtual disk itself slows down**, at no fixed time. A write usually takes under 1 ms there, and the load alone writes 560 MiB/s, or 300 in larger batches.
In both bad runs of the second row it took 5 to 12 ms, and the disk moved 480 MiB/s. The export at its lowest rate was about 210 of those: it reads twice the bytes of its values, and its file is on the same disk.
In the bad run of the last row a write took 32 to 43 ms for two seconds, and the disk wrote 120 MiB/s. All reads were then 30 to 40 MiB/s, against 25 without an export, so no pacing could have helped.

The cost is time: beside that load, the export took 25 s instead of 8, and its last 7 s ran after the load had ended. The simulated one took 7.7 s instead of 1.1. A read waits for at most 1 s, so that the exporter does not time out.

| option | why not |
|---|---|
| Rest for three times each page's duration | It needs no feedback, but on a fast shared disk it allows about the unpaced rate, and ignores the exporter's own CPU and file (on paper) |
| A floor that grows with the writes, as for transfers | That is 150 MiB/s for a node here, four times the unpaced rate. An export needs none: it keeps only the first old value of each key |

## Three runs of each row

[table-at-peak.md](../measurements/table-at-peak.md) has later runs, and the traces of these misses.

The idle machine's time ran out, so five rows have fewer. A run of `slow-disk-then-neighbor` in "tmpfs" reached its time limit of 82 s with no result.

`bench/measure-peak.sh`, at load factor 3. A cell has the worst second's visible p99 in ms, and the steal. No run had a failed read or write, or a violation.
"Disk" is the idle 32-vCPU machine. "Tmpfs" is 16 of its CPUs, beside another such run. "Shared" is 14 CPUs of a busy machine, with a tmpfs. The rows ran on several builds of one day, from `3bd26bca` on.

| row | setting | runs | |
|---|---|---|---|
| `slow-cpu-then-neighbor` | disk | 512, 10%; 159, 3%; 70, 0% | The 512 ms came 8 s after the kill. The earlier 475 ms also had 10% steal. Shared: 56, 4% |
| `pause-then-neighbor` | tmpfs | 98; 177; 94, all 0% | Each while the two nodes returned, with a generator that was 25 to 47 ms late. At most 38 during the faults |
| `double` | disk | 103, 5%; 926, 1%; 93, 1% | In the bad seconds the disk moved 560 MiB/s, against 1,000 in the other runs. Its latency was not sampled |
| `double-many-keys` | tmpfs | 330; 492; 391, all 0% | Always the first second, with a lag of 600 ms |
| `halve` | disk | 133, 8%; 133, 0%; 338, 0% | The disk fell from 1,360 to 600 MiB/s in the bad second, and a write took 3 to 5 ms from then on |
| `slow-link-then-neighbor` | shared; tmpfs | 79, 3%; 152, 0%; 147, 3% | |
| `slow-disk-then-neighbor` | shared | 190, 18% | While both nodes returned. The earlier 1,049 ms did not recur |
| `rack-loss` | shared; tmpfs | 148, 1%; 459, 14% | After the rack's return. At most 18 and 88 before. The generator was 255 ms late in the second |
| `kill-then-neighbor` | tmpfs | 6,160, 8%; 315, 3% | After both returned. In the first, writes from second 25 on were saved only in second 31, while views lagged by 0.25 s. **Not traced.** A shared run beside a test suite gave 2,523, and 1,671 after the kill |
| `rolling-restart` | tmpfs | 428, 8% | After the last restart, with a generator that was 236 ms late. Each node was ready after 1 to 3 s. On the shared CPUs, beside a test suite, that took 6 to 8 s, and the run ended unfinished |
| `repair` | shared | 73, 1% | 925 MiB. The script does not print the copy's duration |

- **Doubling's first second is the worst** in all runs but those with a slow disk: 80 to 97 ms on 32 CPUs, and 287 for the same row on 14 shared ones. So it follows the spare CPU time, and not the number of keys.
  The probable cause is still that a split restarts every view's streams, just as the new processes start. It was not profiled.
- **Planned copies cannot yield as an export does.** Their floor is twice the incoming writes, so that they end, and on one disk that is most of what a slow period leaves.
- One run of `pause-then-neighbor` on the shared CPUs, beside a test suite, was overloaded from its first second. Its spares started only with the kill, and writes waited for up to 21 s. One of `kill-then-neighbor` then gave 461 ms at 17% steal.
- The lag of large views in a shrinking cluster was not measured again, or changed.

## Wrong guesses

- I took the falling staircase in the timeline, 8, 7, 6 s and so on, for one hot key that starved. It was many keys: each retry went to the back of its client's queue. A retry now keeps its position.
- Five of the first eight runs lost 21 to 54% of their CPU time to the host. I thought that writing 40 GB of its fresh memory first had cured that, but three of the last six runs lost 10 to 21% anyway.
- I suspected the rewritten export, and its file on the nodes' disk, from one run of each build. Repeated runs of one build differ by a factor of 25.
