# An earlier directory of a holder counted as its lost disk

**Found by** the tester of disks, a model, in the first version of [the wait for holders](old-disk-votes.md).

**How it showed.** B had once started before its volume was mounted, which left a directory under the mount point. After a power loss, A came back without its last writes, and B again on that directory.
A voted, and B dropped 50 of 50 saved writes once its volume was back.

**Cause.** Any holder with a ring and a disk ID that the ring did not admit counted as having lost its disk.

**Fix.** A node that gives up its disk tells its neighbors the ID with which that directory was last admitted. It counts only if that is the ID in the ring. That rule [was not enough](../operations/corrupt-holder-counts-as-lost.md), and has been removed.

**Cost.** A restarted node waits for the override beside a holder of `544aa63` that has given up its disk, or one that was restored from before its last admission.

**Test.** `TestRestoredNodeWaitsForAHolderThatRunsOnAnEarlierDirectory`.
