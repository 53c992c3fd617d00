# Edits grew the index until a replica could not catch up

**Found by** the storage tester, a model. With the index at 95% of its limit, edits of existing keys took it to 128%, and a paused voter stayed a learner.
Keys with TTLs and deltas filled the index of the sizing rule, and deltas of 48% kept a dead node from being replaced.

**Cause.** A first delta, timer or lineage adds 40 or 48 bytes to an entry, and every change of a held key was admitted. Past 116% a node copies nothing.
A delta record also keeps its anchor on the disk, up to 1.5 times its value. And the controller took a disk's capacity as its values plus its free space, so garbage of 40% counted as lost.

**Fix.**

- An origin refuses a record that enlarges its entry once the index is at 108%, which leaves the rest to copies. The retained tombstone of a key that has changed owners adds a timer, and is admitted up to 110%. Any other delete always is.
- Deltas yield first. A `WriteReply` carries `DeltaLimits`, which the writer applies for 10 to 20 s: no first delta past 75% (once deltas take 3%), none past 104%, and no delta over a tenth of its anchor once deltas take a twentieth of the disk.
  Keys that have deltas keep them at 75%, so the share of a failed neighbor does not multiply the traffic.
- A heartbeat reports the garbage, retained log and spare files, which count as capacity.

**Rejected.** A node cannot store a delta whole: two origins would give one version different headers. Reserving 136 bytes for every key would halve the keys of a node.
Copying held keys past the limit leaves a new replica stuck, and the memory unbounded.

**Cost.** At 108%, a key's first TTL, release or change of owner waits for space, as does a first delta from a client of 0.5, which ignores the limits. At 110%, so does the delete of a key that has changed owners, unless it comes from `delete --prefix --forget-owners`. A node that is short of space gets more bytes from its writers.
No share of the memory fits the rule of 0.5 to keys with TTLs: the rule gave the index 127 bytes for 4/3 of 92. So it now has a term for them.

**Tests.** `TestEditsThatTheStoreAdmitsLeaveItsIndexRoomForCopies`, `TestRetainedTombstonesLeaveAnIndexRoomForCopies`, `TestVoterCopiesANearlyFullIndexAfterEditsOfAllKeys`, `TestWriterOmitsTheDeltasThatANodeHasNoRoomFor`,
`TestLargeDeltasAreLimitedOnceTheyTakeTheirShareOfTheDisk` and `TestGarbageCountsAsRoomForFurtherValues`.
