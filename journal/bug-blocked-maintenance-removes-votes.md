# A `maintenance start` that waits for reachable voters has already removed the votes (open)

**Found by** the tester of disks, a model, on real processes. `544aa63` removes them too.

**How it shows.** One node of 3 accepts no connections. `maintenance start` of another waits for that reason, and `export` fails with `no quorum`. `get`, `put` and `scan` work.

**Cause.** Only `findStopBlocker` checks [reachability](bug-unreachable-node-votes.md). The placement, which demotes the node, does not.

**Not attempted.** A fix makes reachability an input of the placement. A new leader counts every member as unreachable until its first probe, so that rule needs a design and simulator runs.

**Test.** `TestMaintenanceThatWaitsForAReachableVoterKeepsItsVotes` is expected to fail.
