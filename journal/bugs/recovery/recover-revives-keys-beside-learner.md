# `recover` could not tell which copy was later

**Found by** the testers of disks and of recoveries, both models, on real processes.

| of a range's nodes, one is lost, and the others are | after `recover` |
|---|---|
| A learner with every write, and an old snapshot | 41 deleted keys existed again, and 95 of 500 commits were partial. `544aa63` revived none |
| A current disk with one corrupt byte, and a larger snapshot | 303 writes were lost |
| The same in a cluster of 3 | All 1,500 writes since the snapshot were lost, and the command named only "the last writes" |

**Cause.** Reports had only sizes. A merge by version revives the keys whose tombstones the later copy has purged.
With 3 nodes no witness exposed the snapshot: the controller had no leader, and a damaged disk gives up its ranges and neighbors.

**Fix.** A node keeps its last cursor in each other holder's log, with that holder's disk ID, for as long as it keeps the range. A learner also keeps its source's cursors.
With the end of its own log, that is a version vector, which the node reports once its pulls stall.

- The first source is a copy that no other is later than. A second one merges with it, unless the first contains it.
- A copy contains another only if its cursor has reached the end of that one's log, it is behind in no log, and it has lost nothing since. So omitting the other loses no write.
  Damage, and a learner's drop of a key in an unfinished comparison, are stored as gaps before they take effect.
- A restarted voter whose log ends before another node's cursor is not intact. If no cursor shows that, the command says what a restored copy would lose.

The survey of a recovery without a leader carries all of that, and whether a node is full. It had merged a full learner, which left the range unwritable.

**Failed attempts.** [Choosing by size, and always merging](recover-chooses-node-without-range.md). Marking gaps at the start of every comparison was replaced, since each new epoch starts one.
Letting a later, damaged copy yield to a full one of twice its size lost 303 writes after large deletes, in a script of the tester of the operator's tools, a model.
The controller's stored positions show that a snapshot is old, but not that a learner is later.

**Cost.** `replica/progress` has a second entry for each cursor. `NodeUsage` and `InspectReply` have new fields. Copies of an earlier release have no cursors, and merge.

**A gap in the log.** A damaged disk still merged with any older copy, which revived 50 of 50 deleted keys on real processes, wherever the corrupt frame was. Now it revives none.
A gap loses only later changes, so the node keeps the cursors that it had stored before the gap, and an older copy that those cover is omitted.
The replay skips the purges after the gap, so a merge with a later copy finds those tombstones. [A stale learner](recover-merges-stale-learner.md) needs another rule.
A missing file, a damaged checkpoint or a learner's drop after the gap voids those cursors.

**Open.**

- After such damage, the disk still merges with an older copy, which revives deleted keys. A key that it lacks may be deleted or lost, and its slot's floor is the same if another key was purged.
  Omitting the older copy would lose every key that the damage took.
- [What the merge omits](recover-omits-full-node.md).

**Tests.** `TestRecoveryBesideACompleteLearnerRevivesNoKey`, `TestGapInTheLogKeepsEarlierCursorsAndLaterTombstones`, `TestRecoveryKeepsADamagedDiskBesideALargerSnapshot`, `recovery_sources_test.go` and `pulled_logs_test.go`.
`TestRecoveryBesideALaterDamagedDiskRevivesNoKey` is expected to fail.

**Closed in 0.5,** which [merges no incomplete copies](../../decisions/recovery-sources.md), and has deleted the mechanisms above with their tests.
