# A lost directory was erased if it returned corrupt or outdated

**Found by** the operator tester, a model. It also found that `resume` missed a lost node on a new address.

**Symptom.** After a lossy recovery, a salvaged directory with one bad block joined the new incarnation, which erased the only copy of 200 saved keys.

**Cause.** A directory that is corrupt, or that a witness finds outdated, takes a new disk ID. Six checks knew a lost directory only by its present ID:
the leader's and a follower's of a heartbeat, a node's of a ring, the probe of former addresses, `resume`, and the survey of a further recovery.
`resume` also asked only the lost addresses.

**Fix.** The ID of its last admission identifies a directory. If the corruption has taken the admission too, its keys show that it was a member's, since no other directory has any.
The planner refuses such a disk as well, because one decision could retire the old ID and admit the new one. During the hold, the leader notes the address of each lost directory that asks to join, and `resume` asks those too.
A corrupt directory that runs during a lossy recovery still takes part: it is compared and saved first, and may be the source.

**Cost.** After `recover --disks-not-restored`, a node that runs on a corrupt or outdated directory stops, and needs the empty directory that the command asks for. It used to rejoin by itself.
So did a member at a once lost address whose corruption had taken its admission and its ring, which was [a bug](corrupt-member-stops-as-given-up.md).
The simulator's operator now replaces such disks, which seed 8847 needed. Its `overrideWaits` and `TestRestoredDirectoryFormsNoQuorumWithAStaleNode` relied on the rejoining, and now require the stop and replace the disk.

**Tests.** `TestLostDirectoryWithANewDiskIDIsNeverAdmitted`, `TestDirectoryThatHasLostItsAdmissionIsRetiredOnlyIfItHasKeys`, `TestResumeIsRefusedWhileALostDirectoryRuns`.
