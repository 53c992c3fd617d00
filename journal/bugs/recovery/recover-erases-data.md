# `recover` erased intact copies, and overrode a running controller

**Found by** the known-losses tester, a model, on real processes. The operator-tools and assumptions testers, also models, added the leads on the source and the dry run.

## Symptoms

| trigger | result |
|---|---|
| `recover --accept-data-loss` on 1 node of 5 that was cut off | After the partition, the four healthy nodes erased 38 of 100 older keys and every later write. Retirements and leaves were undone |
| The first address was cut off, and the others had a leader | It restarted the controller there, and printed "no range needs recovery" |
| A request of a command that had timed out arrived in a later partition | It restarted the controller |
| Two sides recovered | Both got one group number, their rings mixed, and nodes exited |

## Cause

A higher ring version always won. `recover` cannot tell a lost node from one behind a partition, yet a node that returned obeyed the recovered ring, became a learner, and dropped what its source lacked.
The restart was reported as a failure, so the command went on to the next address. Its token was a ring version, which an outage need not change.

## Design

A wrong `recover` cannot always be prevented, so it must be reversible.

1. **A recovery abandons disks, and names them.** Those are the silent holders of each recovered range and, if the controller restarts, every silent member. The ring gets a reserved disk ID, since its encoding has no room for a flag.
2. **An abandoned disk never adopts that ring.** The test is local: the incarnation differs, and the node's own ring admits its disk while the new one does not. It also covers a volume that was unmounted, and a node that the recovered ring never knew.
   The leader refuses such a node, which exits unless it has a leader of its own. Its data, ring and replica stay as they were.
3. **A node that has a leader refuses the ring of another group.**
4. **Of two groups with leaders, the later one decides which stops,** so only one decision exists. It stops itself unless most members report to it. Its nodes store the reason, or a supervisor would restart them and they would attract clients again.
   The evidence must last for two announcements, because a leader that resumes from a pause leads itself for a moment.
   In the first version, five lost replicas that started again together elected a leader and stopped a correct recovery. So a process counts as having a leader only 9 s after its start, and until then stops at any sign of its abandonment.
5. **The group number includes the first member's node ID,** so two sides get different counters.
6. **The restart and the ranges are one decision,** made from the survey. So the dry run lists the ranges without a leader, and one stored result answers every repetition.
7. **A token lasts 9 s in the memory of its issuer.** A leaderless one is random, ends when a leader is heard, and holds only if a second survey finds the same nodes. A command that fails waits for its token to expire, and then asks for the result.
8. **The command asks every address and member for a leader,** and then stays with one node. It passes on which nodes answered it, and a recovery that would abandon one of those is refused.

Two remaining holders of a swap now merge their copies, where the first was taken. A holder that is impaired is preferred to a node without the range.
Learners are compared in the epoch that they reported, and the others by their stored bytes.

Rule 4 was later corrected twice: for [nodes that have left](abandoned-nodes-serve-after-leave.md), and for [restarts and pauses](restart-lets-minority-recovery-prevail.md).

## Rejected

- Refusing a recovery by a minority: one survivor of five is the case that the command exists for.
- A new cluster ID for the recovered side: running clients would refuse it after a correct recovery.
- Letting the original group jump past the recovered ring: that erases what the recovered side has saved.
- Always stopping the later group: three replicas that return would stop a recovered cluster of 100.

## Cost and limits

- A node that a recovery abandoned returns only with an empty directory, even if it was down for another reason while the controller restarted.
- Lost nodes that start again behind a partition and elect a leader there look like a group that never stopped. A recovered side without most members then stops.
- A client that adopted the ring of a side that then stops must be restarted.
- A failed `recover` takes up to 9 s longer. If it is killed, a request in flight can take effect for that long.
- A recovery that a leader has already appended to its log may commit after an outage of the controller. The command then reports an unknown outcome, and rule 2 keeps the data.
- Nodes of `544aa63` lack rules 2 and 3.

## Tests

`recovery_test.go` in `internal/controller` and in its `placement` package, and `TestAbandonedNodesKeepTheirData` in the simulator.
After a recovery, the simulator now checks the history up to the loss, and the whole history of each key outside the recovered ranges.
