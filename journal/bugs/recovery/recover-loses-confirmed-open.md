# `recover` lost a confirmed writer open (partly open)

It broke the promises of `IfEpoch` and `Adopt`. `544aa63` has it too.

**Found by** the tester of exclusion offers, a model, on real processes.

**How it showed.** One of three controller replicas is dead. A name closes at epoch 2 and opens at epoch 3, and the leader and its follower crash at once.
Both followers start with intact disks, and `recover` gives up the leader. `writer list` then showed epoch 2, while epoch 3 saved writes.
`IfEpoch(2)` succeeded and fenced that writer. So did `Adopt` of epoch 2, which yielded 0 of 20 keys without an error.
That took a slow follower, and showed in 2 of 4 runs. A recovery from the dead replica alone, which never received the open, showed it without any timing.

**Cause.** `restartGroup` kept only the applied state, and the leader confirms an entry before any follower knows that it is committed.
The new leader then trusted every entry of that table, although the nodes' fences showed later epochs.

## Fix

**Logged changes.** `findNewestReplica` chooses by the last entry, as a Raft election does. `recoverWriters` applies the opens, adoptions, retirements and closes after the applied index.
Each was confirmed or has an unknown outcome. Placement changes are left out, since the restart takes the newest ring that a node has adopted.

A lost majority may have overwritten those entries, and they could then fence the writer that it opened instead. So the survey collects the nodes' fences of their names.
If the entries cannot have caused one of these, all of them are left out.

**Missed changes.** Before a conditional open, a tool's open or an adoption of a name that has not been opened since the recovery, `checkLostEpochs` compares the table with the fence at the leader's node.
A fence past the end of the table's epoch is taken as the name's epoch. An outdated epoch is refused, and the lost writer can reopen with its own.

A close of epoch E and a successor with E+1 leave the same fence. Epochs come from one counter, so that concerns only the names that were opened last, and restored leases.
For those the leader asks every running node whether a writer has announced E+1 to it, which a node now stores with the fence.
The leader makes these decisions before it proposes an entry, so replicas of earlier releases keep the same table.

**Missed closes.** A name whose close was lost stayed open, so watches reported it as alive. Each leader's `restoreLostCloses` now closes the recovered epochs without a lease that its node has fenced, and that have no successor.

## Rejected on paper

- Refusing the fence E+1 always: after most recoveries, a stopped zone would need `--take-over`.
- Never giving a name consecutive epochs: replicas of an earlier release would compute other epochs.

## Cost and limits

- A node may write a fence twice for one open. The commands above wait for the first barrier of a new leader's node, and a query waits until a dead node counts as down.
- A fence that an earlier release stored counts as announced. If the name that was opened last has been stopped since before the upgrade, it needs `--take-over` once after a recovery.
  So does a name whose open and close were both missed, as in [a recovery without a replica](recover-fences-stopped-zone.md).

**Tests.** `TestRecoveryKeepsAConfirmedOpenThatAFollowerOnlyLogged`, and `recovered_writers_test.go` in `internal/controller` and in the simulator.

## Open: a command that no survivor received

A command is confirmed by two of three replicas, and a fence by two of three voters. Let C be off, and let A and B then be lost, with the clients:

1. No command runs while C is off. After `recover`, the name must be at its epoch, and reopen with it.
2. A and B confirm a retirement, adoption, close or open of the name. After `recover`, that should hold.

C has the same disk and receives the same messages in both, so it cannot be right in both. To differ, every command would have to wait for every node, and one dead node would stop them all.
A saved write has the same limit, which is why `recover` needs `--accept-data-loss`. The retirement showed on real processes.

If a survivor has the fence but not the entry, the ended epoch cannot be adopted or reopened again, and [the writer history](recover-loses-ends-of-names.md) usually restores the rest.

The expected failures are `TestRetirementThatNoSurvivorReceivedOutlastsARecovery`, `TestAdoptionThatNoSurvivorReceivedOutlastsARecovery`,
`TestCloseThatNoSurvivorReceivedOutlastsARecovery` and `TestOpenThatNoSurvivorReceivedOutlastsARecovery`.
