# A controller replica gets a vote after its node was called safe to stop

**Found by** the tester of the maintenance queue, a model, by reading. A simulated test confirmed it. It was not staged on real processes.

**How it showed.** `maintenance start` returned for a node with a learner replica, which was then promoted. Beside two dead replicas of 5, the majority of 6 would need that node.

**Cause.** The check of the majority counted only voting replicas, and promotion ignored maintenance.

**Fix.** The leader removes the learner replica of a stopping node, as it does that of a down node. The command waits until the node has no learner, since a promotion may have been proposed already.

**Cost.** The group gets its missing replica from another node, or after the maintenance.

**A second fix.** With 3 nodes there is no other. The tester of this change, a model, showed on real processes that a second failure then leaves no leader, although the node in maintenance still runs. The command must come while the replica is a learner, for 10 to 50 ms.
The same happened if the maintenance started before the disk was replaced. A stopping node now gets a replica and a vote if there is no other spare and the voters are even in number, since that vote does not raise the majority (`TestGroupOfThreeKeepsTheLearnerOfANodeInMaintenance`).

**Its regression.** `recover` waits for the group to grow while there is a spare. It then counted a stopping node that the odd group would never take, and did not return: of 3 nodes, one in maintenance and one lost were enough.
Both now ask `SelectSpares` (`TestRecoveryEndsIfTheOnlySpareIsInMaintenance`). The [review of changed tests](../../measurements/test-review.md#changes-since-3bd26bca) found it.

**Tests.** `TestLearnerReplicaOfAStoppingNodeIsNotPromoted`. `TestLearnerReplicaReturnsAfterTheMaintenanceOfItsNode` checks that the group fills again.
