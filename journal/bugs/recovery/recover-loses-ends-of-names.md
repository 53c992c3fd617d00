# `recover` lost a retirement, adoption or close although a node had its fence (partly open)

It broke the promises of `writer retire`, `Adopt` and `WatchWriters`. `544aa63` has it too.

**Found by** the controller testers, models, and listed as open in [the journal of a lost open](recover-loses-confirmed-open.md).

**How it showed.** Four real processes, of which three have a controller replica. One replica is dead while a name is retired, one is adopted, a leased one is closed, and one is reopened and closed.
The other two replicas are then lost. After `recover`, the retired name could be opened, the adopted and the reopened one were `alive` at their old epochs, and the closed one was `lapsed`.

**Cause.** The fourth node had all four fences, but a fence is only an epoch. Only the replicas stored the cause of an end, the adopter and the lease.

## Fix

Every node keeps a **writer history**: the changed entries of the writer table for each committed Raft entry, with the adopter's name, under the entry's group and index. It holds the latest 1 MiB.
A replica appends what it applies. The leader sends the rest in each node's session, from the position that the node reports, so a node catches up after a restart or under a new leader.

The node that restarts the controller first pulls the history from the survivor with the highest position. `recoverWriters` enters what follows its applied index, after the unapplied entries of its log.
A name keeps the later of the two results. If the history has an entry that the log never gave that name, the log may have been overwritten, and is left out.

All of this precedes the first snapshot of the new group, so there is no new Raft entry, and replicas of earlier releases keep the same table.
The messages are optional fields of `Inspect` and `InspectReply`. An earlier release ignores an `Inspect` in its session, and is sent no second one.

**Rejected on paper.** Storing the cause and the adopter in each fence: fences travel between neighbors in a binary message, which nodes of `36fdf8d` must parse, and a later fence of the name would replace an adoption.

## Cost

- Each open and each end costs one more message and one more sync on each node. No command waits for them. Above 32 nodes, only about 32 get the history.
- Each node stores up to 1 MiB more, on disk and in memory. That is several thousand changes.
- `recover` waits for the pull. If the source answers the survey but never a page, the command names it, and waits until it is stopped.
- After an unanswered page, the next session sends one change at a time, so that a path that loses large packets does not stall every session.
- Nothing is stored until the upgrade to wire format 4 has taken effect.

**Tests.** `writer_history_test.go`. The run on real processes now reports all four names as before the loss, and refuses the retired one.

## Open: no survivor has more than the fence

A survivor gets fences from its neighbors too. So it has only the fence if the leader had not reached it, if it ran an earlier release, or if the change is older than its history.
These pairs of histories then leave the same bytes on its disk, so no recovery can be right in both:

| fence | first history | second history | the recovery chooses |
|---|---|---|---|
| F, announced | The name was retired at F | It was opened at F | Open. The alternative refuses a running zone permanently |
| F, not announced | The name was adopted, or opened at F-1 and closed | A writer runs at F, and has reached no survivor | Open, without an adoption. The alternative invites a takeover that fences that writer |
| E+1, not announced | Epoch E was closed, or has lapsed | A writer runs at E+1, and has reached no survivor | E has ended. The alternative refuses the last opened zone after every recovery |

To rule out the second histories, each command would have to wait for every node, and one dead node would stop them all. Sending the history between neighbors too would narrow the cases, and was not attempted.

The expected failures are `TestCloseOfALostEpochOutlastsARecovery`, `TestNameWhoseAdoptionARecoveryLostIsNotReportedAsAlive` and `TestAdoptionFencesNoSuccessorThatNoSurvivorHasHeard`.
For survivors that lack the fence too, they are `TestRetirementThatNoSurvivorReceivedOutlastsARecovery`, `TestAdoptionThatNoSurvivorReceivedOutlastsARecovery`,
`TestCloseThatNoSurvivorReceivedOutlastsARecovery` and `TestOpenThatNoSurvivorReceivedOutlastsARecovery`.
