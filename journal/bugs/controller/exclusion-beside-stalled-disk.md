# One stalled disk left the controller without a leader (partly open)

**Found by** simulator seed 379, in a run of the developer of the writer's fixes, a model. `544aa63` has no exclusions.

**How it showed.** A and B exclude C. B's disk then completes no write, and C returns. A ignored C for as long as B's disk was stalled, although all three ran.
On three real processes, with C killed for 12 s and B's file system frozen, there was no leader and no saved write for the 30 s of the run.

**Causes.**

- A waited for a durable withdrawal of B.
- In the seed C was excluded although it ran: a follower that waits for its disk sends no Raft message, and so seemed silent.

**Fix.** A replica sends its write counters while it waits for its disk. In a group of 3, A also ends its exclusion once a fresh envelope of B echoes A's durable withdrawal.

**Why B still hides no rollback of A.** B's disk may keep the exclusion, but no process of B attests with it:

- Every later envelope of the same process carries A's withdrawal or a later state. A takes no attestation for C from such an envelope.
- A later process publishes its exclusion only after a fresh Raft message of A. That carries the withdrawal or a later state, unless A was restored and then verified without this exclusion.
  A restarted A did not publish any state while it had a later, unconfirmed exclusion. It now publishes the end of the earlier ones.

A applies all these rules, so B may run an earlier build.

**Rejected on paper.** Publishing B's withdrawal before it is durable: C could pass it on after a new process of B has confirmed the exclusion again.
Making no offer from a stalled disk: the disk can stall after the agreement.

**Cost.** Up to one more exchange with each replica per tick while a Raft write is open. No format changes.

**Limit.** In a group of 5 an echo is not enough, since two restarted partners can confirm each other. One of the two must store its withdrawal, so two stalled disks act like [two more failed replicas](proposal-without-a-partner.md).

**Tests.** `stalled_disks_test.go` in `internal/controller`. `TestExcludedReplicasOfFiveReturnBesideTwoStalledDisks` is the expected failure.
