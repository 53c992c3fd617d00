# A refused connection counted as a stopped replica (partly a limit)

What this file calls open is now a stated limit. [limits.md](../../decisions/limits.md) has the proof and today's tests.

**Found by** the tester of known losses, a model.

**How it showed.** In a cluster of 3, a firewall rejects C's connections, or B has moved and its old machine refuses them. A and B go on, and stop. A restarts on an old snapshot beside C.
Reads returned values that had been replaced 30 s earlier, with a lag of 1 ms. B's return then left the controller without a leader.

**Cause.** C took `ECONNREFUSED` as proof that the other replica did not run, and so that no majority had worked without it. It then attested to A's disk.

**Fix.** Only a message accounts for a replica.

That alone made every restart in a cluster of 3 wait while one node was dead, however long ago it had been removed. For the running replica B, "A was down" and
"A worked with C behind a partition, and was rolled back" look the same. So A and B now rule out the second beforehand, by an **exclusion** (`exclusions.go`):

1. The leader proposes to ignore C's Raft messages, and its partner follows. Each stores that under a number that never falls.
2. One that hears from C stores a withdrawal, and still ignores C. It stops only once it knows that its partner has durably withdrawn too. C passes these states on, in case their own link is down.
3. A restarted A whose disk has exclusion *n*, and whose partner still keeps *n*, cannot have worked with C since that state of its disk. It needs no word from C.
   A partner that has [restarted too](exclusion-outlives-full-stop.md) does not count.

An exclusion also ends if the group changes. At first it also ended [without the partner](running-partner-hides-rollback.md), which was unsafe.

The price of step 3 is that C cannot replace a B that fails before the exclusion has ended. No rule gives both. A restarted C would wait for B anyway, but one that was only cut off would not.
So the leader proposes an exclusion after 1 s if C's address refuses connections, and otherwise once C has [lost its ranges](restart-beside-removed-silent-node.md) or after 6 s. The refusal now chooses between two safe states.

**Not built.** Demoting C to a Raft learner does the same with no new message, but the loss of B's disk would then need `recover --accept-data-loss`.

**Cost.** With 3 replicas, a restarted one waits for an absent one that was not yet excluded: if both stopped within about 1 s, or if the absent machine is silent and still a voter of a range.
Three of 5 [exclude the other two](restart-beside-two-absent-replicas.md). An excluded replica returns only with two others, or by `recover`. Wire format 4 has one new message, and the replica's header one new field.

**Tests.** `TestRefusedConnectionDoesNotShowThatAReplicaHasStopped`, and the others of `exclusions_test.go`. The simulator's partitions now also reject connections.

## Open: a virtual machine that is restored with its memory

The process does not restart, so it keeps its trust. If the only node that saw its later writes is absent, it serves old values with the third voter.
For both, that is the state after a pause or a broken link while one voter is dead. A new verification after each reconnection would therefore stop a range at any connection reset beside a dead node.
The hypervisor's VM generation ID tells the two apart. I had no hypervisor on which to test that, and did not build it. `TestNodeRestoredWithItsMemoryServesNoOldValue` shows the bug.

**Built and not kept.** Neighbors sent each other a lower bound for the other's monotonic clock, and a node that was over 2 s behind started again and verified its disk.
With the clock of a paused process set back, wrong answers fell from 3 of 3 runs to 0 of 3. But the test above still failed, since a hypervisor may advance the restored clock.
And every stop of a virtual machine for over 2 s became a restart, after which the node waits for any absent voter.
