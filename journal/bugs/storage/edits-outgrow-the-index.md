# Edits grew the index until a replica could not catch up

**Found by** the storage tester, a model. With the index at 95% of its limit, edits of existing keys took it to 128%, and a paused voter stayed a learner.
Keys with TTLs and deltas filled the index of the sizing rule, and deltas of 48% kept a dead node from being replaced.

**Cause.** A first delta, timer or lineage adds 40 or 48 bytes to an entry, and every change of a held key was admitted. Past 116% a node copies nothing.
A delta record also keeps its anchor on the disk, up to 1.5 times its value. And the controller took a disk's capacity as its values plus its free space, so garbage of 40% counted as lost.

**Fix**, for the deltas of clients of 0.6 only. Timers, lineages and the deltas of clients of 0.5 remain a known issue.

- Deltas yield. A `WriteReply` carries `DeltaLimits`, which the writer applies for 10 to 20 s: no first delta past 75% (once deltas take 3%), none past 104%, and no delta over a tenth of its anchor once deltas take a twentieth of the disk.
  Keys that have deltas keep them at 75%, so the share of a failed neighbor does not multiply the traffic.
- A heartbeat reports the garbage, retained log and spare files, which count as capacity.

**Rejected.** A node cannot store a delta whole: two origins would give one version different headers. Reserving 136 bytes for every key would halve the keys of a node.
Copying held keys past the limit leaves a new replica stuck, and the memory unbounded.

**Undone.** An origin refused a record that enlarged its entry from 108%, and a retained tombstone from 110%. The tester of the fix, a model, found that this stopped whole clients:
they take `StatusNoSpace` for a value as a full disk, and repeat the same delta. A client of 0.5 saved no edit after the upgrade, and `delete --prefix` stopped halfway.
It did not bound the index either, since a refused client tries the other voters, and one with room admits the write for all.

**Cost.** A node that is short of space gets more bytes from its writers.
No share of the memory fits the rule of 0.5 to keys with TTLs: the rule gave the index 127 bytes for 4/3 of 92. So it now has a term for them.

**Tests.** `TestEditsThatTheStoreAdmitsLeaveItsIndexRoomForCopies` (expected to fail), `TestVoterCopiesANearlyFullIndexAfterEditsOfAllKeys`, `TestWriterOmitsTheDeltasThatANodeHasNoRoomFor`,
`TestLargeDeltasAreLimitedOnceTheyTakeTheirShareOfTheDisk` and `TestGarbageCountsAsRoomForFurtherValues`.
