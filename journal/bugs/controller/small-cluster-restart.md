# After a full stop, a cluster of 3 or 4 waits for a dead node (a limit)

What this file calls open is now a stated limit. [limits.md](../../decisions/limits.md) has the proof and today's tests.

**Found by** the replication tester, a model. The manual had it as an exception.

**How it showed.** All nodes are killed, and all but one start again with intact disks. After 40 s, 200 of 200 puts failed with 3 nodes, and 141 of 200 with 4.

**Cause.** A controller of 3 replicas needed each as a witness.

**Failed attempt, where the node was dead before the stop.** The other two replicas had [excluded](refused-connection.md) it, and restarted by themselves.
That [let restored disks pass](exclusion-outlives-full-stop.md), so they now restart without it only one at a time.

**Why that wait is necessary.** A and B start with the same disks in these two histories, and C is absent in both:

1. C dies and is removed. A and B stop, and start again.
2. The same, and both directories are copied during that stop. C returns, and all three save writes. All stop, and A and B start on the copies.

Going on in 1 returns old values in 2, where `544aa63` waits and C has every write. With 4 nodes, the fourth is restored too.
A cluster of 4 does not wait if the dead node had no replica, or once the fourth node has replaced that replica: see `TestFourNodesRestartTogetherBesideARemovedNode`.

**Cost, where it dies in the stop.** The wait stays. That node may be the only other [holder](../replication/old-disk-votes.md) of a write that a restarted disk has lost, so its ranges must wait in a cluster of any size.
A fourth node as the controller's witness would free only the quarter of the keys that the dead node does not hold, and was not built.

**Tests.** `TestTwoReplicasOfThreeRestartTogetherBesideAnExcludedOne` is expected to fail. `TestThreeReplicasWaitForTheAbsentOneAfterATotalStop` and
`TestRangesWaitForADeadNodeAfterAPowerLossUntilTheOverride` show the wait and its end.
