# An absent node counted as having unlimited capacity

**Found by** the membership tester, a model, on real processes.

**How it showed.** Six nodes in three racks, with indexes at 60%. Both nodes of a rack died, and the first to expire was replaced by the second. That one returned, and filled its index.
A `leave` that had just been refused was accepted while the receiving node restarted.

**Cause.** The [capacity check](replacement-fills-every-index.md) used only current reports, and passed a node without one. `leave` also took a range without a report as empty, as after a change of leader.

**Fix.** The controller replicates each node's index limit and disk capacity (`capacities.go`), and uses them for an absent node. A `leave` waits for the reports of its neighbors' ranges.

**Rejected.** Waiting for every absent node would keep two dead neighbors from leaving. The leader's memory alone is lost when its own rack fails.

**Cost.** One Raft entry when a node's limit changes, or its disk's capacity by 1/16. Dead nodes leave one at a time, so the `leave` of one is refused if its dead neighbor lacks the capacity. That [kept a dead rack from leaving](dead-rack-cannot-leave.md).
The capacities are replicated from format version 4.

**Tests.** `TestAbsentNodeGainsNoMoreThanItsCapacity`, `TestLeaveWaitsUntilTheSizesAreReported`.
