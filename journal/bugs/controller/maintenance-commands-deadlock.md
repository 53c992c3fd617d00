# Two `maintenance start` commands wait for each other

**Found by** the operator's tester, a model, on real processes.

**How it showed.** Two commands for voters of one range waited behind a third node's maintenance. After that had ended, neither returned, and 4 of 5 ranges kept two voters.

**Cause.** Each command counted the other's node as about to stop, and placement took votes from both.

**Rejected.** Counting a node as staying while it votes is unsafe, since a rescue can return a vote to a node that was told to stop.

**Failed attempt.** The second command set no flag until the first maintenance had ended. That broke the promise that the cluster carries on with an interrupted command.

**Fix.** A node enters maintenance with `IsQueued`, and keeps its votes. A decision clears the flag once no range needs a stopping neighbor back, and never sets it again. Only then can the command return.
With only the node's health changed, the exchange of votes within a rack still used the old flag, and placement did not settle in 5 of 60 seeds. Every rule that takes votes now uses `IsStopping`.

**Cost.** While one rack is down, neighbors in the other two racks take turns too.

**Test.** `TestWaitingMaintenanceCommandsTakeTurns`. On real processes, one of the two commands now returns.

## Two more deadlocks

**Found by** the tester of mixed clusters, a model, on real processes. Both earlier releases have them.

**How they showed.** Three controller replicas that share no range all left the queue, and each waited for the controller's majority.
Two nodes waited for a dead node between them, and its replacement or `leave` made them neighbors.

**Fix.** A node also stays queued while the controller's majority needs a stopping replica back, or while both it and a stopping node keep a vote because a node is down.

**Rejected.** Queueing a node again: no replica knows whether a leader has called it safe. Keeping it queued for any missing voter: a rescue copy starts only for a stopping node.

**Cost.** Nodes beside down nodes give up their votes one at a time, also if they are far apart.

**Tests.** `TestMaintenanceCommandsOfControllerReplicasTakeTurns` and `TestMaintenanceCommandsTakeTurnsAfterTheDeadNodeBetweenThemHasLeft`. On real processes, a command now returns in both cases.

## Two deadlocks while a rack is down

**Found by** the tester of the maintenance queue, a model, on real processes.

**How they showed.** Of 6 nodes, both nodes of one rack got the command. Each is the other's spare, and the second left the queue once it had the first's votes.
Of 9 nodes, two left the queue although 2 of the 7 controller replicas were dead, and both waited for the majority.

**Fix.** A node stays queued for a stopping node with any role in one of its ranges, not only in its target. Replicas that are down do not count toward the controller's majority.
Both rules only keep a node queued longer.

**Cost.** More nodes take turns while one is down.

**Tests.** `TestMaintenanceCommandsTakeTurnsInARackOutage`, of which only the case of 6 nodes failed before, and `TestDownReplicasAreNoPartOfTheMajorityThatAQueuedNodeLeaves`. On real processes, every command now returns in both cases.

The next tester, a model, found that this held only late in the outage. Earlier, the dead rack's controller replicas had yet to be replaced, and a queued node counted neither as a spare for one nor toward the majority after a removal.
It now counts as both (`TestQueuedNodeIsASpareForAControllerReplica`, `TestQueuedReplicaCountsTowardTheMajorityAfterARemoval`).

## What remained in 0.4

A leader of an earlier release, or a restart of the controller by `recover`, [empties the queue](two-voters-safe-to-stop.md), and the commands then wait for each other until `maintenance stop` of all but one.
Such a leader records nothing when it calls a node safe, so no later one can let any of them vote again. `TestMaintenanceCommandsTakeTurnsAfterARecovery` shows it.

The same tester found two more, on real processes. `maintenance stop` of one node ends each wait. Both earlier releases have them.

- **A failure just before the commands.** The nodes on both sides leave the queue before the dead one counts as down, and its replacement makes them neighbors.
  Failed attempt: treating a suspected node as down fixed the simulated case, but not the one on real processes, for a reason that was not found.
  `TestMaintenanceCommandsTakeTurnsBesideAnUndetectedFailure` shows it.
- **A command for the dead node.** Its neighbor waits for its replacement, but a node in maintenance is not replaced, and it is queued behind that neighbor.
  No rule that keeps a node queued helps, and replacing a queued node was not tried. `TestMaintenanceCommandsOfADeadNodeAndItsNeighborTakeTurns` shows it.

## One rule for all of them

Each fix above kept a node queued for longer, because none could be queued again: no replica knew whether a leader had called it safe. From format version 5, a leader commits that before it answers, by clearing `MayBeRequeued`.
Every decision then assigns the turns of all other nodes again: first to those that are down, then to those that had one. A recovery keeps the flag if its log has every committed entry. All three tests pass.

**Not chosen.** Granting or refusing each command at once would delete the queue, but breaks the scripts that rely on a command that waits.

**What stays.** After a recovery that has lost most controller replicas, every node in maintenance counts as called safe, since the lost entries may say so. `maintenance stop` ends such a wait.
It is a known issue, which `TestMaintenanceCommandsTakeTurnsAfterTheLossOfMostControllerReplicas` shows.
