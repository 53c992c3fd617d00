# A `maintenance start` that waits for reachable voters has already removed the votes

**Found by** the tester of disks, a model, on real processes. `544aa63` removes them too.

**How it shows.** One node of 3 accepts no connections. `maintenance start` of another waits for that reason, and `export` fails with `no quorum`. `get`, `put` and `scan` work.

**Cause.** Only `findStopBlocker` checks [reachability](unreachable-node-votes.md). The placement, which demotes the node, does not.

**Fix.** Reachability is an input of the placement. A running node in maintenance keeps its vote while another voter of the range is unreachable (`awaitsReachableVoter`).
A caught-up learner of the target ends that wait, since the swap that replaces the unreachable voter would otherwise wait for the maintenance.

**Cost.** Under a new leader, the removal waits for the first probes of the other voters.

**Tests.** `TestMaintenanceThatWaitsForAReachableVoterKeepsItsVotes`, `TestMaintenanceBesideAnUnreachableMemberEndsWithItsReplacement`, `TestMaintenanceOfTheUnreachableMemberDoesNotWait`.
