# The simulator

## Problem

The design had been checked only by a model with one key and no views, writer epochs, merging resync, controller or storage. Some of that
model's violations appeared in 2 of a million seeds. The real code therefore needed a million cheap runs, and evidence that the runs can fail.

## Design

The production state machines run unchanged on a seeded loop, network and disk. Three choices mattered.

- **Versions instead of a linearizability search.** Every value is unique and every answer has a version, so the checkers sort by version and
  compare neighbors. The whole check is a small part of a seed's cost.
- **Durability is observed, not asked for.** A wrapper of the file system looks for each value's marker in the bytes that were synced. Asking the store
  for its durable position would trust the code under test, and would be wrong for a key that changed again since.
- **Deliberate bugs are overlays.** `go build -overlay` leaves no hook in production code. The price is that an entry goes stale when its line changes.

## Cost of a seed

CPU time on a shared, loaded machine. Each row is one run, so only the large ratios mean anything.

| step | ms a seed |
|---|---|
| first version: 3 to 6 nodes, 300 to 900 ms of load | 274 |
| digest comparisons and purge sweeps skip empty slots (a change to the product) | 63 |
| three classes of seed, at 12, 21 and 64 ms, mixed 6 : 3 : 1 | 20 |

The first profile was over half varints: a comparison sent a digest and a floor for each of up to 65,536 slots. What remains is flat, at about 4 µs
an event: allocation 20%, JSON of rings and Raft entries 19%, and pulls as the most common message. The target of 14 ms was missed.
Garbage collector settings (`GOGC` 100 to 1,600, or a fixed heap) differed by about as much as the noise.

## Finding rare interleavings

With independent random faults, 10,000 seeds caught 21 of the first 25 deliberate bugs that applied. The misses showed what the runs lacked:

| missed bug | why | change | first failing seed afterwards |
|---|---|---|---|
| purge during a voter change | a change lasts a few round trips, and a purge takes longer | stall the controller mid-change, and cut off one member | 9,306 |
| voter ignores writer epochs | fences spread to every node within a round trip | restart an owner while one node hears only the old process | 14,227 |
| copy omits promises | phase 2 follows phase 1 at once | hold one client's writes | 9,067 |
| rollback is not detected | two other mechanisms detected it | disable all three; restore old backups during other faults | 326 |

Hot keys also hide revivals, because the next write repairs the damage. Deleting a key at the start of a fault and then leaving it alone moved the
first catch of "learner keeps a purged key" from seed 1,257 to 326. That is one sample each, and the changes above came with it, so it is weak evidence.

## Counterexamples

The first five lost no data and gave no wrong answer. Seed numbers are omitted, since they change with the code.

1. **Recovery livelock** (2 in 61,000 seeds). A record is pending on all three voters. Each starts a recovery, promises itself the same generation and
   refuses the other two, and all retry in phase. One run reached generation 1,684, and no barrier of the range completed. The random delay was drawn anew
   at each tick, which removes most of its variance. An fsync as long as `RecoveryDelay` (100 ms) is enough to cause it.
   *Fix: exponential backoff for each key, drawn once.* Test: `TestVotersWithSlowDisksStopPreemptingEachOther`.
2. **Every controller leader panics** (2 in 119,000). The leader proposes a Raft learner on a node that has just joined. In the same decision a `leave` removes
   that node, since the applied state shows no replica on it. The replicated state then names a missing node, so a new leader does not help.
   *Fix: no node is removed while a replica change is in flight.* Test: `controller.TestLeavingNodeStaysWhileReplicaChangeIsInFlight`.
3. **No controller leader after one lost disk** (2 in 160,000). The group shrinks from 5 to 3 while one remaining replica lags. The leader's disk is lost
   and the lagging replica restarts. To rule out a rollback it waits for a majority of the old five, two of which have discarded their replicas.
   *Fix: it answers pre-votes meanwhile, and accepts the vote request that follows, which carries a majority's evidence.*
   Test: `TestControllerElectsLeaderAfterReplicaMissedShrinking`.
4. **Tombstones are restored for ever** (4 in 119,000). Background comparisons ran at a fixed interval, so the voters' phases never moved, and each restored
   the tombstone that it had just purged. It needs an interval near the time of a purge, far below the default. *Fix: a random interval.*
5. **No start on a full disk.** The space of a segment that `Open` had created was not synced, so a power loss took it back. *Fix: sync it.*
   `Open` also did not reuse empty segments, which it now does. The checkpoint files had no room for growing metadata, without which a full
   disk frees no segment; they now have a quarter of a segment. That gain is reasoned, not measured.
6. **A delayed `maintenance start` follows its `stop`** (4 in 61,000). The simulated operator first repeated the stop, which would also have hidden a lost one.
   *Fix: [tokens](controller.md).* The operator now sends delayed duplicates instead.
7. **A coalesced put is acknowledged below a `Force` that missed it** (2 in 50,000, once the order of a writer's calls was checked). The batch ends in a delete and
   is lost. Another owner takes the key and deletes it, and the writer takes that tombstone for a copy of its own. *Fix: it keeps its first versions only if no version
   can lie between the two tombstones.* Test: `writer.TestCoalescedWriteFollowsAcquisitionThatMissedIt`.
8. **A finished resync compares again** (4 in 5,000 large clusters, minutes after the change that caused it). The connection ends during the disk wait after the last fetch.
   By reading, the next slot of the last range wraps to 0, and a learner would drop keys of its other ranges. *Fix: complete the resync.*
9. **A restored directory answers with old data** (1 in 50,000). It waited for every neighbor to confirm its log, but a power loss had erased the last positions that they saw.
   *Fix: it also drains every neighbor before it votes.* A new disk ID would be simpler, but would lose a cluster whose directories were all moved.
   Test: `TestRestoredDirectoryDrainsEveryNeighborBeforeItVotes`.
10. **No start on a full disk, with spare files left** (1 in about 650,000; a looser tolerance had hidden it). A log segment had been created with no space, and
    `Open` kept it. *Fix: `Open` removes empty segment files.* Test: `storage.TestEmptySegmentFileIsReplacedBySpareFile`.

## Long runs

| commit | seeds | failures |
|---|---|---|
| `ad86a56` | 829,214 | 1: a delayed duplicate of `maintenance start` |
| `bd77a8b` | stopped at about 950,000 (estimated from its CPU time) | 4: two Raft groups after overlapping `recover` attempts, the start on a full disk, and two runs that wiped the last disk with a ring |
| `18fdc89` | 1,000,000 | 0 |

## Known and not fixed

- A node whose reserve is used up cannot start until the disk has space, because a start commits a new log epoch. It exits with the cause.
  With segments of 4 to 32 KiB, the Raft log alone outgrows the checkpoint files and then fills the reserve (about 1 seed in 100,000). I first tolerated every
  such exit, then none, then those with 4 KiB segments, which was a wrong guess. Now a seed tolerates and counts it only if the log reached a new segment after the disk
  became full and no spare file is left, and the node must start when space returns.
- The restore of an old backup may coincide with other faults, because the controller has recorded a later state. If only one other replica shares that
  record and is cut off, the rollback goes [unnoticed](controller.md) and the seed fails. It was seen once, in a run with an unrelated deliberate bug.

## Wrong guesses

- I took "no progress" under a deliberate bug for its effect. It was the fault above, so a catch by timeout is weak evidence.
- One seed wiped the last disk that had a ring, and expected `recover` to work. The run now keeps one.
- The first "P4 violation" was the checker's. It assumed that a write is not sent after its call has returned, but a cancelled write that carries an
  earlier coalesced one stays queued, which `ErrOutcomeUnknown` allows. Such a write now has no end time.
- The first "P8 violation" was a cancelled write that was still on the network when the replicas were compared. Convergence now waits for it.
- One seed in 60,000 lost an acknowledged `maintenance stop` together with two of three controller disks. That is part of the loss that `recover` accepts,
  so the simulated operator repeats the stop, but only after the controller was restarted.
- I expected faults in the purge and promotion rules, as in the model. The real faults were all in liveness, and two of five in the controller, which the model lacked.
- The checkers first ignored the versions of coalesced writes, since no reader sees them. So the simulator missed a real fault that the check on real processes found:
  after a recovery, a coalesced write was acknowledged with a higher version than one at which its successor had been read. Checking that order found counterexample 7.
