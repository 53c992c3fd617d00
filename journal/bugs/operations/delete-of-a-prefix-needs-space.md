# `delete --prefix` failed on full disks, and filled an index

**Found by** the operator tester, a model. On full disks the command said that no range can save a write. With the index at 80%, it succeeded, took the index to 126%, and so stopped all new keys for an hour.

**Cause.** Its check required writable ranges and room for the log, and it acquired each key, which stores the value again.
Each tombstone listed the former owner, and so had a lineage and a timer, 88 bytes that the check did not count. `import --released` had the same gap.

**Fix.**

- A delete of a tool takes its key in the same write. The check for a process that has started meanwhile cannot follow that write, so the delete replaces only the version that was read before the check of live writers.
  It first compared only the epoch. The tester of the fix, a model, cut a zone off and let it return with the same epoch during the command, which deleted all 5,000 values that the zone then saved.
  With `--force` and no full disk it still acquires first, since only an acquisition is safe from starvation by a distant owner.
- The check counts the lineages and timers of existing keys, past 1% of the index's limit. An operation with only deletes needs no room for the log, and accepts a quorum with full disks.
- `--forget-owners` writes tombstones without former owners, which are purged at once. The refusal names it.

**Rejected.** Omitting the former owner by default would let a game server that outlives its agent create a deleted key again. Deleting under each owner's name would fence a process that is only cut off, with all of its other keys.

**Cost.** A delete of many keys of another name is refused on a nearly full index without one of the two flags. A key that a recovery copies between the read and the delete has a new version, so its [checks are repeated](../backup/copy-refuses-a-delete.md).
A key that a returning owner has not written yet can still be deleted, as if the owner had returned after the command.

**Left.** `delete --take-ownership KEY` still acquires, so a full disk needs `--prefix`.

**Tests.** `TestDeleteTakesAKeyWithoutWritingItsValue`, `TestTakingDeleteLeavesALaterValueOfTheSameEpoch`, `TestUnansweredTakingDeleteIsRepeatedOnlyIfNoValueHasFollowedIt`, `TestCapacityCheckCountsTheLineagesAndTombstonesOfHeldKeys`,
`TestCapacityCheckAdmitsOnlyDeletesOnFullDisks` and `TestDeleteOfAPrefixRefusesTheFormerOwnerUnlessItForgetsOwners`.
