# Two voters of one range were both called safe to stop

**Found by** the tester of mixed clusters, a model, on real processes, in the [maintenance queue](maintenance-commands-deadlock.md). No release has it.

**How it showed.** A node was queued, and the leadership moved to a node of `544aa63` or `36fdf8d`, which called it safe. The next upgraded leader called a second voter of the range safe too. With both stopped, writes failed.

**Cause.** The earlier release does not know `IsQueued`, and did not clear it. The upgraded replicas kept the flag, and counted the node as staying.
An upgraded leader that has restored a snapshot of an earlier release lacks the flag too, and `recover` could restore an outdated one.

**Fix.** Every Raft entry lists the nodes that are queued for its proposer, and applying it takes all others out of the queue. Every release commits an entry before it answers the command.
So a node that any leader has called safe is queued at no replica. A restart of the Raft group empties the queue.

**Rejected.** Limiting the flag to its term: maintenance itself moves the leadership, so the deadlock would return. A format gate: `36fdf8d` has format 4.

**Cost.** The optional field `QueuedNodes` in each entry while a node is queued. Commands whose queue was emptied can wait for each other, as in the earlier releases.

**Tests.** `TestEntryOfAnEarlierReleaseEmptiesTheMaintenanceQueue` and `TestRestartOfTheGroupEmptiesTheMaintenanceQueue`. On real processes the second voter now waits, beside either release.
