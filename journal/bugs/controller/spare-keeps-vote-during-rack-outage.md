# A spare keeps its votes until a dead rack returns

**Found by** the tester of dropped copies, a model, on real processes.

**How it shows.** Six nodes in three racks have indexes at 44%, and one rack is down. A node stops for 4 to 8 s. The other node of its rack takes its votes, and stays at 88% after it has returned.
After 15% more keys, 200 of 200 creates failed. `544aa63` started no spare so soon, and paused writes instead.

**Cause.** The returning node may not vote beside a voter of its rack, and only a range with three voters can swap one.

For the same reason, `leave` and `maintenance start` of a running node waited for the dead rack. The membership tester, a model, found that.

**Fix.** An exchange. With the voters A and B, a learner D of B's rack joins as usual. The epoch that would make it the third voter also removes B: the voters are A and D, and the previous ones A, B and D.
A is in the old and the new quorum. A node that skips a ring version could always see this step, so the protocol is unchanged.
If the removal stalls, it returns to A and B, and not to all three. A voter in maintenance gets a spare that has the capacity, once the third node has been down for `--replace-after`.

**Rejected on paper.** Adding D first gives its rack a quorum for a moment. A swap with two voters fails the ring's validation on nodes that are not upgraded.

**Cost.** A second copy when the node returns. If A fails or fills before it and D have pulled each other, B and D vote until another rack has a copy, since the range has no quorum otherwise.

**Tests.** `TestReturningNodeTakesItsVotesBackDuringRackOutage`, `TestLeaveAndMaintenanceFinishDuringRackOutage`, and those of `exchange_test.go`.

**Cost of maintenance.** Its neighbor takes the node's whole share, as if it had stopped. The tester of placement, a model, saw that index go from 44% to 88%, and fill after 15% more keys.
