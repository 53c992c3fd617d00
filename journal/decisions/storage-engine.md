# Storage engine

## Problem

A node writes 25 MB/s in 7,500 records/s, holds 10 million keys, and must commit with a low p99 and little CPU. Neighbors tail
its change log, so a general engine beside that log would write every value twice.

Prototypes were measured before the project began, one run each, with 10 KB values and 80% of the writes to 20% of the keys:

| engine | highest writes/s | CPU µs/write | bytes written per byte | commit p99 at 5,000/s |
|---|---|---|---|---|
| Pebble, value separation | 23,300 | 101 | 2.4 | 2.7 ms |
| log + values in Pebble | 29,100 | 119 | 3.5 | 3.4 ms |
| log + index in Pebble | 19,800 | 53 | 1.7 | 2.9 ms |
| Badger | 10,900 | 157 | 3.1 | 42 ms |
| **log + index in memory** | 38,800 | 20 | 1.7 | 1.7 ms |

We chose the last. Its prototype had no recovery, which favored it; recovery is ours to write and test.
[docs/disk-format.md](../../docs/disk-format.md) describes the result.

Roofline: a synced 4 to 64 KB direct write took 0.25 to 0.35 ms on the idle machine. With one commit in flight, a write waits
for 1.5 of those on average and 2 at worst.

**All timings below come from a 32-core VM shared with other jobs, at a load average of 35 to 95.** They are upper bounds, and
differences under about 30% are noise.

## Decisions

**Each log operation holds the key's whole state.** A saved mark is then about 70 bytes instead of 30, but replay is
idempotent. That permits a checkpoint written in short steps while keys change, with no snapshot.

**A checkpoint bounds the replay, instead of replaying every footer.** Replaying every footer needs each removal kept until
all older records of its key are gone, and a sort of all keys (22 s in the prototype). With a checkpoint, old segments are only
containers of values, and nothing in them can revive a key. The cost is that the log since the checkpoint cannot be cleaned.

**The cleaner finds live values by scanning the index**, once for a batch of segments. Data segments then need no
footer and no framing. In a simulated run (2 KB values, 80/20 skew, 64 KiB segments, 30,000 writes) the files peaked at 1.63 times
the live data, reserve and retained log included, and the cleaner moved 0.63 bytes for each byte written.

**Each commit records how many earlier ones were in flight.** That is what tells a torn tail from corruption when writes overlap.

**A restart continues in the last segment.** A new segment for each start is simpler, but restarts on a full disk would use up
the reserve. The cluster simulator still found two ways for Open to fail on a full disk: the reserve consisted of empty
segments that Open did not yet count as free, and the first segment's allocation was not synced.

## Concurrent commits: slower

We expected a second commit in flight to remove the wait for the first. `BenchmarkSyncLatency`, 7,500 writes/s of 3.3 KB for
each store, one run each, while recycling and cleaning:

| commits in flight | 1 store: p50 / p99 ms, CPU µs/write | 6 stores |
|---|---|---|
| **1** | 0.57 / 4.0, 113 | 1.27 / 5.9, 79 |
| 2 | 0.65 / 4.0, 144 | 1.38 / 7.1, 87 |
| 4 | 0.71 / 5.5, 191 | 1.57 / 6.9, 109 |

Runs with growing data had the same order for p50 and CPU. The likely cause is that this virtual disk serves flushes one at a
time. `MaxConcurrentSyncs` stays as a setting for other disks. CPU includes the benchmark's timers.

## Prewriting new files: kept at first, then removed

A commit to allocated but unwritten blocks also flushes file system metadata (0.49 against 0.25 ms on the idle machine, in the
prototype). Four alternating pairs, 6 stores, every segment new:

| | p50 ms | p99 ms | bytes written per byte |
|---|---|---|---|
| **prewritten** | 1.8, 2.9, 1.9, 1.5 | 10.5, 19.3, 9.4, 8.2 | 2.2 to 2.3 |
| allocated only | 3.5, 2.8, 2.5, 1.8 | 19.4, 11.3, 10.7, 11.1 | 1.14 to 1.17 |

Prewriting won three pairs of four, and we kept it. On an idle machine, with a whole cluster and 3 runs each, it lost:

| | visible p99 ms, load 1 | load 2.5 | disk bytes for each byte |
|---|---|---|---|
| prewritten | 15.1, 11.5, 12.4 | 16.0, 24.5, 16.0 | 4.2 to 4.5 |
| **allocated only** | 10.5, 9.1, 8.0 | 25.2, 16.5, 13.5 | 2.2 to 2.3 |

The CPU time was equal. One commit is faster on written blocks (next section); we suppose that the zeros delay other commits by as much.
Commit 04f825c removed the code. The log still prefers a recycled file, which has the gain at no cost.

## The system call of a commit

A loop of synced writes on ext4, the methods interleaved in rounds of 20, 600 writes each. Two runs, at load averages of 64 and 32.
Each cell is the process's CPU µs for one write, and the median latency in µs.

| method | 16 KB | 128 KB |
|---|---|---|
| buffered append, `fdatasync` | 404, 445 / 1,015, 1,381 | 429, 505 / 996, 1,234 |
| buffered, written blocks, `fdatasync` | 210, 247 / 474, 651 | 245, 301 / 503, 618 |
| **direct, `RWF_DSYNC`, allocated blocks** | 215, 253 / 615, 913 | 219, 284 / 734, 818 |
| **direct, `RWF_DSYNC`, written (recycled) blocks** | 172, 232 / 426, 657 | 208, 258 / 543, 632 |
| the same, from a huge page | 147, 192 / 393, 541 | 175, 223 / 498, 594 |
| direct, written blocks, `fdatasync` | 178, 238 / 407, 528 | 186, 285 / 513, 646 |
| direct, written blocks, `io_submit` | 119, 173 / 447, 636 | 134, 202 / 534, 728 |
| direct, written blocks, hidden from Go's scheduler | 107, 116 / 427, 565 | 116, 147 / 520, 603 |

The existing method stays. A buffered append costs twice as much, and a second system call makes no clear difference. The last two
rows show that Go's scheduler spends 65 to 115 µs on a blocking call. We built neither. A hidden call cannot be preempted, so a
stalled disk would stop the whole process at its next garbage collection. `io_submit` may block on file system metadata, and
would run on the loop.

## CPU time for each write

A profile of a 6-node cluster at 3 times the base load put 36% of the samples under this package, callbacks included, and only 2%
in the commit's system call. The rest was cache misses: a dependent load took 0.2 µs over 16 MB and 0.5 µs over 1 GB on this VM.
A write followed pointers through the hash table, the cell, the slot's summary, a map of pending records and a map of cached values.

`BenchmarkVoterWrites` on a tmpfs, loop time for one write, three alternating runs:

| change | µs |
|---|---|
| before | 5.6, 8.0, 6.8 |
| a 4-byte link in the cell replaces both maps; one allocation for a pending record; retained keys in pointer-free pages | 3.9, 5.5, 4.0 |
| and `PrefetchKeys` for each batch of 32 | 3.4, 3.2, 3.0 |

The package's share of the cluster's profile fell to 27% (one run each). Prefetching gained less than we expected. The time moved
into the prefetch instruction itself, which points to TLB misses: a core has few page walkers, and a VM's walks are nested.

So the node now asks for **huge pages** for its whole heap. Comparing runs was hopeless on the shared machine, so we enabled it
on three of the six nodes of one run, and then on the other three. Those nodes used 8.86 against 9.82 s of CPU, and then 13.83 against 15.22 s:
**9 to 10% less**. It costs an idle node 5 MB and 20 ms at its start. A huge page's first use took up to 7 ms on this VM; at a steady
load the six nodes together had about 2 such faults a second. Its effect on p99 was not measured on an idle machine.

Two later changes were not measured by themselves: lookups no longer prefetch what only a mutation needs, and I/O buffers come
from a stack instead of a `sync.Pool`, which kept one for each processor.

## Restart of 10 million keys

The guess was 0.3 µs for each key. The first version took 59 s: a dependent cache miss cost about 0.3 µs on the test machine, and an
ordered insert had dozens. The test is a bad case: a restart right after a bulk load in random order. From the second row on it uses one
directory, with 8.7 million keys in the checkpoint and 1.3 million in the log. One run each unless several are listed.

| change | seconds |
|---|---|
| first version: Go map, ordered inserts during replay | 59 |
| sort the replayed keys, then insert them | 33 |
| own hash table, and reads that overlap the cache misses of 32 operations | 16, 18 |
| merge the replayed keys instead of inserting them (no gain: filling the slots' sets missed the cache instead) | 16 |
| no key order during recovery; one merge and a counting sort by slot at the end | 17, 12 |
| decode without copying strings (no clear gain in time; 3 to 5% less peak memory) | 12.5, 11.6, 9.8 |

That version read 950 MB on one core, and met the target of 10 s in one run of three. The next steps used another directory, with
8.3 million keys in the checkpoint:

| change | seconds | load average |
|---|---|---|
| before (on a tmpfs, as are the next three rows) | 11.5 | 75 |
| 8 parts of the checkpoint decode into private tables; parallel hash insertion and ordered sets; the retained log loads meanwhile | 8.1, 7.8 | 75 |
| prefetch while sorting and merging (mostly a quieter machine) | 4.3, 4.3, 4.1 | 46 |
| huge pages for the hash table (later replaced by those of the whole heap) | 4.1, 3.7, 3.7 | 46 |
| on the disk, with room for 30% more keys so that the replay resizes no shard | 3.7, 3.6, 3.2, against 12.0, 9.7, 9.8 before | 33 to 43 |
| final, the whole `ringkv node` process | 4.2, 4.3, 5.0, against 11.3, 11.9, 11.5 before | 35 to 44 |

A frame proves its own offset, so a part can start at any block. The number of parts depends only on the file's size, and they are
merged in order, so the arena is the same in every run; a test compares it byte for byte. The simulator runs the same parts one after another.

We expected huge pages to speed up the restart. They did not: 5.7, 6.4, 6.5 s against 4.6, 4.4, 5.5 s without, and in the final runs
4.2, 4.3, 5.0 against 4.6, 4.9, 5.0. The likely cause is the host, which must first back each free huge page of the VM.

The real process peaked at up to 1.51 GB before these steps and 1.43 GB after them, because it lowered `GOGC` only after the recovery. With 25 from the start, it peaks at 1.24 to 1.30 GB.

The aim of 3 s is missed. Of 3.7 s, decoding took 0.8, hash insertion 0.2, the ordered sets 0.5, and the replay 2.2 on one core.
Twice as many checkpoints would halve the replay, for about 370 more bytes on the disk with each write (an estimate); we did not make that trade.

The first version held 102 bytes of heap for each 20-byte key, 72 of them in its cell; that was not measured again with the new
hash table. Its lookup took 1.3 µs and its append 3.8 µs at 10 million keys.

## Do the tests detect recovery bugs?

The crash tests passed on their first run, which proved little. We then broke 16 rules one at a time: a missing sync, reuse of a
segment too early, no ID check, and so on. The tests caught 14. The other two were syncs that matter only when a killed process is
followed by a power loss; `TestPowerLossAfterKillDuringSync` now catches both. The race detector, run on the client's tests, found
that `Close` read a commit's result outside the lock.

## Reading the code against the system calls' documentation

We read every place that writes a file against fsync(2), open(2), fallocate(2), rename(2), flock(2), statfs(2) and Go's `os`
package. Crash tests could not have found these, because the simulated disk shared our assumptions.

| assumption | what is true | consequence | fix, and test |
|---|---|---|---|
| A sync that failed with `ENOSPC` can be repeated | The kernel reports the error once and may drop the data | A checkpoint with holes was committed, and the log before it reused | Start the checkpoint again; the simulated disk now drops the data. `TestCheckpointIsRewrittenAfterFailedSync` |
| What a restart reads and then syncs is durable | Without direct I/O, pages stay cached and clean after a failed sync | Commits that never reached the disk counted as durable | Drop clean pages on opening. `TestOpenDropsCleanPages` |
| The same, for a resumed export | The same | A damaged backup was published | Delete the partial file. `TestFailedSyncLeavesNothingToResume` |
| An existing data directory is durable | Only once its parent is synced | A power loss soon after `mkdir` could lose all of it | Sync the ancestors at every start. `TestMakeDirectorySyncsAncestorsOfExistingDirectory` |
| A renamed credential file is durable | Only once its directory is synced | A new authority's key could vanish | `TestGenerateClusterSyncsItsDirectories` |
| `fallocate` is durable | It needs a sync | The checkpoints' reserve could vanish | `TestReserveSurvivesPowerLoss` |
| A new file's sync does not fail for lack of space | It may | One leaked file for each attempt | `TestFailedSyncOfNewFileLeavesNoFile` |
| Closing a file releases its `flock` | Not while a forked child shares it | Reopening in one process could be refused | Unlock first. `TestCloseReleasesLockThatAForkShares` |
| A locked file still has the name that was opened | Another export may have renamed it in between | The published backup was truncated | `TestLockRefusesFilePublishedSinceItWasOpened` |
| `statfs` counts blocks of `f_bsize` | Of `f_frsize` | Free space overstated on some FUSE file systems | `TestAvailableBytesCountFragments` |
| `File.ReadAt` suits direct I/O | After a short read it continues at an unaligned offset | On XFS, a truncated file would stop the start instead of counting as damage | `TestReadOfTruncatedFileUsesAlignedOffsets` |

The first, sixth and seventh were reproduced on the simulated disk. The tests of the others check the call or the rule, not a real
failure of the kernel.

These held: Go's `File.Sync` is `F_FULLFSYNC` on macOS (read, not run); `RWF_DSYNC` covers the conversion of an allocated extent; a
segment's name is synced before its first commit; an unsynced removal only brings back an empty segment; a lost import progress file only
repeats writes. The controller's log has no file of its own, and is metadata in the store.
