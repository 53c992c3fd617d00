# A holder that had given up its disk counted as having nothing to return

**Found by** the developer of the wait for holders as a lead, and shown on real processes by the tester of restarts, both models.

**How it showed.** A and B save writes while C is down, and the power fails. A's disk loses those writes. B has them, and one flipped bit in an unrelated value.
The cluster became healthy by itself, with 50 of 50 writes lost. The same happened when B started on an earlier copy of its directory, although the real one was intact.

**Cause.** A restarted node skipped a holder that reported having given up the admitted disk. But a damaged store keeps what is readable, and a copy has the same disk ID as its original.

**Fix.** The rule and its message, `FormerDisk`, are removed. Such a holder counts like a dead one: the node waits for its intact directory, for the override, or for a recovery.

**Rejected on paper.** Pulling what the damaged store can read. It may include purged keys, and may lack the very write, so the pull would prove nothing.

**Cost.** If nodes restart together and one finds its directory corrupt or outdated, its ranges wait for the operator, also after a clean stop. A node that restarts alone is not affected.
A corrupt checkpoint already had that effect, as the same tester found. That is [an open bug](../replication/corrupt-directory-stops-restarted-cluster.md).
The writes on a corrupt directory are still not fetched, so the override loses them if another disk was rolled back.

Two directed tests, and `TestRestoredDirectoryFormsNoQuorumWithAStaleNode`, had a rollback of A and a restart of the other holder resolve by themselves. That holder cannot tell this from the second case above, so they now follow the advice of `status`.
The operators of the simulator and of promisecheck do the same for a disk that was given up.

**Test.** `TestRestoredNodeWaitsForAHolderThatHasGivenUpACopyOfItsDirectory`.
