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
[docs/disk-format.md](../docs/disk-format.md) describes the result.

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

We expected a second commit in flight to remove the wait for the first. `BenchmarkCommitLatency`, 7,500 writes/s of 3.3 KB for
each store, one run each, while recycling and cleaning:

| commits in flight | 1 store: p50 / p99 ms, CPU µs/write | 6 stores |
|---|---|---|
| **1** | 0.57 / 4.0, 113 | 1.27 / 5.9, 79 |
| 2 | 0.65 / 4.0, 144 | 1.38 / 7.1, 87 |
| 4 | 0.71 / 5.5, 191 | 1.57 / 6.9, 109 |

Runs with growing data had the same order for p50 and CPU. The likely cause is that this virtual disk serves flushes one at a
time. `MaxConcurrentCommits` stays as a setting for other disks. CPU includes the benchmark's timers.

## Prewriting new files: kept, on weak evidence

A commit to allocated but unwritten blocks also flushes file system metadata (0.49 against 0.25 ms on the idle machine, in the
prototype). Four alternating pairs, 6 stores, every segment new:

| | p50 ms | p99 ms | bytes written per byte |
|---|---|---|---|
| **prewritten** | 1.8, 2.9, 1.9, 1.5 | 10.5, 19.3, 9.4, 8.2 | 2.2 to 2.3 |
| allocated only | 3.5, 2.8, 2.5, 1.8 | 19.4, 11.3, 10.7, 11.1 | 1.14 to 1.17 |

Prewriting won three pairs of four. It costs nothing once segments are recycled, and turns itself off under bulk load.
`DisablePrewrite` is the other side. This comparison should be repeated on an idle machine.

## Restart of 10 million keys

The guess was 0.3 µs for each key. The first version took 59 s: a dependent cache miss cost about 0.3 µs on this machine, and an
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

The last version reads 950 MB, peaks at 1.45 GB of resident memory, and uses one core. The target is 10 s, met in one run of three.
Decoding the checkpoint on several cores is the next step.

The first version held 102 bytes of heap for each 20-byte key, 72 of them in its cell; that was not measured again with the new
hash table. Its lookup took 1.3 µs and its append 3.8 µs at 10 million keys.

## Do the tests detect recovery bugs?

The crash tests passed on their first run, which proved little. We then broke 16 rules one at a time: a missing sync, reuse of a
segment too early, no ID check, and so on. The tests caught 14. The other two were syncs that matter only when a killed process is
followed by a power loss; `TestPowerLossAfterKillDuringSync` now catches both. The race detector, run on the client's tests, found
that `Close` read a commit's result outside the lock.
