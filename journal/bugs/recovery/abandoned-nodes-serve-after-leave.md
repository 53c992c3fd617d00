# Nodes that a recovery had given up served as a second cluster after `leave`

**Found by** the second operator-tools tester, a model, on real processes.

**Symptom.** The controller's majority was cut off. The operator recovered, added nodes, and removed the abandoned ones with `leave`. After the partition those kept running under their own leader.
Clients with the old addresses read stale values with a lag of 2 ms, and had writes acknowledged that the recovered cluster lacked.

**Cause.** Only an announcement found a node that followed an earlier leader, and announcements go to members.

**Fix.**

- The placement keeps the last 1,024 abandoned addresses. The leader probes each that is no member's every 3 s, and treats a node from before the recovery as it does a member.
  It announces itself only after the answer, since the address may belong to another cluster by then.
- A node passes the announcement of an earlier leader on to its own. That finds abandoned nodes at new addresses.
- A leader that has most members, or the same Raft group, says that its refusal is final. The node then stops at once, where it waited 6 s, and stores the reason.
  Without that, each restart by a supervisor would let the abandoned nodes serve until the next probe.

**What remains.** Two sides that cannot reach each other cannot know of each other. After they can, the earlier one serves [until the next probe](abandoned-nodes-serve-after-partition.md).

**Cost.** One connection attempt every 3 s to each abandoned address, for the life of the cluster. The placement has a new field, `AbandonedAddresses`.

**Test.** `TestAbandonedNodesStopAfterTheyHaveLeft`.
