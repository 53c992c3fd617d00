# `recover` gave up a directory that it did not list

**Found by** the tester of exclusions, a model, on real processes.

**How it showed.** A node started without its volume, and `status` asked for `recover`. Neither the dry run nor the result named the node. With its volume mounted again, it exited as given up.

**Cause.** A recovery admits the present disk of every node that answers, and no other disk can return to the new incarnation. The reply listed only silent nodes.

**Fix.** The reply also lists the replaced disks. They must stay given up, since the original's process [may still run](../controller/running-partner-hides-rollback.md). There is no cost.

**Tests.** `TestRestoredDirectoryFormsNoQuorumWithAStaleNode`, `TestRecoveryOfARangeListsReplacedDisks`, and every caller of `waitUntilHealthyAfterDiskLoss`.
