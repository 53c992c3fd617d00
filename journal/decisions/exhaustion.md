# A store that runs out of disk, descriptors or memory

## Problem

Three nodes on 200 MB disks were filled with values, and a client then acquired absent keys. Afterwards deletes hung, and a killed
node did not start again. With `RLIMIT_NOFILE` at 256, 300 clients made nodes exit at their next segment file. The index panicked
at 16 GiB (read, not reproduced).

## Full disk

Only values were refused. A promise for an absent key is no value, but it grows every later checkpoint. Once a checkpoint did not fit
its file, no log segment could be freed.

Refusing new keys was the obvious fix. A test with 8 KiB segments, 30 seeds and values that arrive faster than files are allocated
(`TestFullDiskRefusesNewKeysAndKeepsItsReserve`) then found four more ways to lose the reserve, one after another:

| how the reserve was lost | rule |
|---|---|
| The disk counted as full only after an allocation had failed, and values admitted meanwhile filled the reserve | Predict it: full as soon as the free space cannot replace the requested files |
| With 3 spare files the log took two and the cleaner could not get one, so partly empty segments stayed | 4 spare files |
| Promises and the cleaner's own operations filled the log's last file, and a checkpoint waits for the log | The last half segment admits only metadata. Our first version forgot that the footer repeats the operations, so that half was never reached |
| Spare files took the space that the checkpoint files needed next | The checkpoint's reserve goes first, and counts in the prediction |

The last rule caused a deadlock of its own, which an older test caught: a checkpoint waited for the log, and the log's file for the
checkpoint's reserve. An empty pool is now exempt.

We considered a start that needs no commit. A node would then report a log epoch that is not durable, and after a second crash look
like a rolled-back disk. We did not build it.

## Descriptors

| option | result |
|---|---|
| Treat `EMFILE` as a full disk | No exit, but a limit of 1,024 caps a node at under 16 GB, and clients can take the store's descriptors |
| **The same, and close idle segments beyond a quarter of the limit** | No cap. A read of a closed segment costs one `open` |

A file with unsynced writes keeps its descriptor, because Linux may report a lost write only to a descriptor that was open at the time.
A read that finds no descriptor fails without being reported as corruption.

## Memory

The index gets up to 3/4 of the store's memory for clients' new keys, and 7/8 for keys copied from other replicas. With one threshold, a
replica that is slightly fuller than its neighbors could never hold what they had admitted. The cache takes what is left. Cells are
never returned to the system, so past the limit a new key is admitted only into the cell of a removed one of the same size.

## Two full disks stopped the views

With two of three disks full, the third node still appended clients' values. No second voter could store them, so they stayed pending, no barrier completed, and `Watch` failed.

| option | result |
|---|---|
| A barrier skips a pending record that neither other voter holds | Rejected on paper. It does not help when all three disks fill together, and each lacks a few saved values |
| A full node keeps fetched values in memory | Rejected on paper. Full pulls would no longer imply durability, on which purges and voter changes rely |
| **Two limits, as for the index, and neighbors that say when they are full** | Chosen |

An origin refuses a change unless one other voter has space for it. Two more spare files take what was under way. They are allocated in advance, since another program can fill a disk at once.
A voter uses them only while its range has no quorum without it, so a range with two healthy voters cannot spend what another range needs.

A bulk load can have far more than those 32 MiB under way. With eight times the headroom open, two disks that filled together stopped every barrier in the simulator
(`TestBarriersCompleteAfterABulkLoadFillsTheDisks`). A headroom for the worst case would be over 200 MiB of each disk, and a permanent limit on open bytes would slow a disk with long
flushes. So a node also says when it has under 1 GiB free, and an origin whose range has no quorum with more keeps 4 MiB open. What remains: another program fills two disks of a range
from over 1 GiB at once, while more than 32 MiB are under way. Views of that range then wait until space returns.

## The index near its limit

| fault | cause | now |
|---|---|---|
| A write cost 100 times the CPU | The cache had shrunk to a few values, and each eviction passed all its empty items | The clock lists only cached values, and the cache keeps 1/32 of the memory |
| Deleted keys left the index full | Free lists for each exact size | Below |
| "Healthy" while every new key was refused | Only the second limit was reported | The status and the metric show the first. Placement still acts on the second, since demoting one of three equally full nodes gains nothing |
| A node that restarted with less memory never voted again | It was past the second limit, and so copied nothing | That limit is at least 1/64 of the memory above the recovered index |

| option for free cells | result |
|---|---|
| Pages of one cell size | Rejected on paper. After random deletes of short keys no page is empty |
| Compaction | Rejected on paper. The cleaner, transfers and `verify` scan cells in memory order, and would miss a moved one |
| **A bitmap of cell starts, next-fit allocation in the gaps, and release of empty chunks** | Chosen. The bitmap also validates old handles, which may now point into another key |

After long keys are deleted, an index takes at least 95% of the short keys that a new one does. If 2% of the long keys stay, spread evenly, it took only 62%: the gaps hold
cells, but not the hash table and the ordered sets.

So compaction was built after all, as a removal and a new insertion, and only while gaps are a quarter of the arena and count toward the limit. That case now takes over 95% too. The cleaner and
transfers tolerate a missed key, and `verify` suspends it. Smaller chunks would have helped only with few survivors, at a cache miss for each lookup.

A write to a nearly full index seemed to cost 1.5 times the CPU. That was the 5 s after the fill, in which the garbage collector and other background work caught up: three
consecutive windows took 101, 62 and 60 µs, against 65 before the fill (one run, busy machine). Nothing needed a fix.
