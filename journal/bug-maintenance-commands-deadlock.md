# Two `maintenance start` commands wait for each other

**Found by** the operator's tester, a model, on real processes.

**How it showed.** Two commands for voters of one range waited behind a third node's maintenance. After that had ended, neither returned, and 4 of 5 ranges kept two voters.

**Cause.** Each command counted the other's node as about to stop, and placement took votes from both.

**Rejected.** Counting a node as staying while it votes is unsafe, since a rescue can return a vote to a node that was told to stop.

**Failed attempt.** The second command set no flag until the first maintenance had ended. That broke the promise that the cluster carries on with an interrupted command.

**Fix.** A node enters maintenance with `IsQueued`, and keeps its votes. A decision clears the flag once no range needs a stopping neighbor back, and never sets it again. Only then can the command return.
With only the node's health changed, the exchange of votes within a rack still used the old flag, and placement did not settle in 5 of 60 seeds. Every rule that takes votes now uses `IsStopping`.

**Cost.** While one rack is down, neighbors in the other two racks take turns too. A leader of an earlier release ignores the flag, and applies its stricter rule.

**Test.** `TestWaitingMaintenanceCommandsTakeTurns`. On real processes, one of the two commands now returns.
