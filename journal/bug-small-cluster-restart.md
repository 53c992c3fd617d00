# Open: after a full stop, a cluster of 3 or 4 waits for a dead node

**Found by** the replication tester, a model. The manual had it as an exception.

**How it showed.** All nodes are killed, and all but one start again with intact disks. After 40 s, 200 of 200 puts failed with 3 nodes, and 141 of 200 with 4.

**Cause.** A controller of 3 replicas needed each as a witness.

**Failed attempt, where the node was dead before the stop.** The other two replicas had [excluded](bug-refused-connection.md) it, and restarted by themselves.
That [let restored disks pass](bug-exclusion-outlives-full-stop.md), so they now restart without it only one at a time.

**Cost, where it dies in the stop.** The wait stays. That node may be the only other [holder](bug-old-disk-votes.md) of a write that a restarted disk has lost, so its ranges must wait in a cluster of any size.
A fourth node as the controller's witness would free only the quarter of the keys that the dead node does not hold, and was not built.

**Tests.** `TestTwoReplicasOfThreeRestartTogetherBesideAnExcludedOne` is expected to fail. `TestThreeReplicasWaitForTheAbsentOneAfterATotalStop` and
`TestRangesWaitForADeadNodeAfterAPowerLossUntilTheOverride` show the wait and its end.
