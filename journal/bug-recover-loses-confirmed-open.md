# `recover` loses a confirmed writer open

**Open.** It breaks the promises of `IfEpoch` and `Adopt`. `544aa63` has it too.

**Found by** the tester of exclusion offers, a model, on real processes.

**How it showed.** One of three controller replicas is dead. A name closes at epoch 2 and opens at epoch 3, and the leader and its follower crash at once.
Both followers start with intact disks, and `recover` gives up the leader. It restarts no range, and its reply names no loss of opens.
`writer list` then shows epoch 2, while epoch 3 saves writes. `IfEpoch(2)` succeeds and fences that writer. So does `Adopt` of epoch 2, which yields 0 of 20 keys without an error.

It showed in 2 of 4 runs with the follower's disk submissions delayed by 20 ms, in none without that delay, and in 0 of 7 with 1 s before the crash.

**Cause.** `restartGroup` clones the applied state, and discards the rest of the log. The leader confirms an entry before any follower knows that it is committed.
In the test the open has index 32. The follower's log ends at 32, and its commit index and applied index are 31.

`saveReady` does not sync a commit index, which widens the window. A sync there is no fix: the test's follower keeps all of its writes.
From the code, adoptions and closes can be lost in the same way.

## Design of a fix

Not built, and not attempted: it changes the protocol, and there was no time to test that.

**Invariant.** The restarted group has every committed change of the writer table that a surveyed replica has in its log.

1. The reply to `Inspect` gains the term and index of the replica's last entry. Within the newest group, `recoverGroup` chooses by those, as a Raft election does, and not by `AppliedIndex`.
   In the case above both followers can have the same applied index. If a replica does not report the fields, keep the present order.
2. `restartGroup` applies the entries after the applied index to its clone, in order. It includes `FormatVersion`, on which the results of opens depend.
   It omits placement changes, since `DecideRestart` starts from the newest ring that a node has adopted.
3. Only the new group sends the fences of those entries. A dry run and a request for a token must fence nobody.

An entry in that tail may be uncommitted. Its caller then has an unknown outcome, and a failed open may already fence its predecessor.

**To check first,** with the fault in the simulator:

- A tail from an old term, which a lost majority has overwritten. It can have an open or adoption whose repetition was refused, and its epoch may have gone to another writer.
- A client that repeats an open from the tail must get the same epoch.
- Leases in the tail, a restored directory with the longest log, and mixed releases.

**What would remain.** If every replica that logged the open is given up, the survivor's table is outdated in the same way.
The nodes' fences are then the only record, and `isUnchanged` compares `NodeFence` with the expected epoch only for a name that the table lacks.
A fence alone [cannot distinguish](bug-recover-fences-stopped-zone.md) a close from a successor with the next epoch.

**Tests.** `TestRecoveryKeepsAConfirmedOpenThatAFollowerOnlyLogged` is the expected failure. `TestRecoveryKeepsAnOpenThatAFollowerApplied` is its control, with 1 s before the crash.
