# Snapshots on other addresses formed a second cluster (partly a limit)

What this file calls open is now a stated limit. [limits.md](../../decisions/limits.md) has the proof and today's tests.

**Found by** the author of [an earlier fix](copy-starts-with-original.md), a model, and with Btrfs by the tester of moves, a model.

**How it showed.** Snapshots of all volumes started on other addresses, and the originals started over 2 s later. Both clusters saved writes, and each lacked the other's.

**Cause.** The check compared a file's inode, which a snapshot keeps. To the nodes, such a start is the same as a move of all of them, so no rule accepts only one of the two.

**Fix.** Only one process listens at an address, so a node that runs where the ring records it is unique. A node at any other address states its ID only once such nodes are a majority of the controller replicas,
and are all the other voters of each range in which it still votes. It uses the newest ring that they or its join addresses have. It then looks for its original, as before.
So a copy needs the other members to run before its original does, and the copies in each quorum group are a minority. The unmoved members admit one process for each ID, and their witnesses expose the other.
Nothing is stored: the check repeats at each start, until a leader has recorded the address. `--moved-from` replaces the wait. The file fingerprint and `node/location` are gone.

**Rejected.** A flag for every new address would stop each node whose address changes at a restart. Waiting for a leader would deadlock after a full stop of 3 nodes, since the election needs the moved one.

**Cost.** The flag is needed if two voters of a range, or most controller replicas, change addresses at once, or if one of 3 nodes moves beside a dead one. `544aa63` needed none.
Host names that follow the nodes, as in `deploy/statefulset.yaml`, are no change. `--moved-from any` gives the earlier behavior, and `ringkv dev` passes it.
One copied directory no longer needs the flag, so a copy that is left waiting takes over from an original that is down for over 2 s.

**Open.** Once all nodes have moved, the directories that they left behind form a cluster at the old addresses. They see exactly what a cluster sees after a full stop, so only the operator can prevent that.
`TestDirectoriesLeftBehindByAMoveFormNoSecondCluster` is expected to fail.

**Tests.** `TestOriginalsThatStartAfterTheirVolumeSnapshotsFormNoSecondCluster`, now on real processes, `TestNodesMoveOneAtATimeWithoutAFlag`, and `internal/server/copies_test.go`. The simulator does not run the check.
With 3, 5 and 8 processes, and originals that started up to 4 s apart, 13 of 13 runs ended with one cluster and every key.
