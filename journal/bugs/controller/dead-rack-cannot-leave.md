# A dead rack could not leave

**Found by** the racks tester, a model, on real processes. It was a regression of [another fix](absent-node-has-unlimited-capacity.md).

**How it showed.** Six nodes in three racks at 55%, with one rack dead. The `leave` of each dead node was refused because it would fill the other, although the four remaining nodes had the capacity.

**Cause.** The capacity check saw one `leave` at a time, and the first gives the rack's whole share to the other dead node.

**Fix.** That `leave` is still refused, but the controller records it (`HasDeferredLeave`), and the error names the next command. The `leave` of another down node is then planned and checked together with the recorded ones.
The node's return, or a change of its maintenance state, clears the record.

**Rejected.** Skipping the check for a down receiver would fill its index if it returned instead of leaving.

**Cost.** The first `leave` exits with an error, where `544aa63` succeeded. A replica of `544aa63` ignores the record, so during an upgrade the command may need repeating.

**Tests.** `TestNodesOfDeadRackLeaveTogether`, `TestDeadRackLeavesOnlyIfTheOtherRacksHaveTheCapacity`, `TestReturnOrMaintenanceCancelsDeferredLeave`.

**Second find.** The tester of that fix, a model, showed that a deferred leave joined the leave of any dead node. One of another rack then removed it unasked, or kept its rack from leaving.
Deferrals now stay within a rack (`TestDeferredLeaveIgnoresTheLeaveOfAnotherRack`). Nodes without `--rack` count as one rack for this.

**Third find.** The next tester, a model, showed that with four racks keys also move between racks, so dead nodes of two racks blocked each other's `leave`. Without racks, a refused leave still joined an unrelated one.
The record is now the node that the leave would have filled (`LeavesWith`), and a leave includes only the nodes whose records lead to it. The return of either node clears a record.
A stored `HasDeferredLeave` is ignored, so that `leave` must be repeated.
The tests are `TestDeadNodesOfTwoRacksLeaveTogether`, `TestDeferredLeaveWithoutRacksIgnoresAnUnrelatedLeave` and `TestReturnOfTheAwaitedNodeCancelsDeferredLeave`.
