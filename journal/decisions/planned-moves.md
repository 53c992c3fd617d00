# Planned moves, and a second failure

Times here are simulated, unless they say otherwise.

## Problem

A move from voters A, B, C to A, B, D removed C, and then added D. In between the range had two voters, and both were needed. Pausing one
neighbor a second after a `leave` stopped some ranges for 2 and 4 s on real processes.

The simulator now has this as a property: at a random step of a move one node fails and the controller stops, and a write must still be saved.
The old moves failed it in 23 of 60 seeds.

## Options

| option | cost |
|---|---|
| Joint quorums: 2 of A, B, C and 2 of A, B, D | A quorum may have 3 nodes. A follower could no longer mark a record saved from its own and the origin's vote, and a barrier would need two drains. Proposals, barriers, `Writer.Scan`, backups and the health status all assume 2 |
| Four voters, with a majority of 3 | The same, and every write waits for a third disk meanwhile |
| Keep the two-voter step, and shorten it | A failure in it still costs the 3 s of failure detection |
| **Swap in one epoch. D votes once it has drained two of A, B, C in that epoch** | A quorum stays 2, and the write path is unchanged. If A fails just then, writes wait for D's drain of B and C: a round trip, and no controller |

Only the last was built; the others were rejected on paper.

It is safe because a voter serves a drain only once the new epoch is durable on it, and then accepts nothing in the old one. Two such voters
meet every old quorum, so D holds all that the old epoch saved or can still save. The quorum A, B meets every old quorum by itself.

Three consequences were not obvious:

- A drain of C is no barrier for D, since C and D are no quorum.
- If D fails, the controller cannot return to A, B, C: D may have voted with A. The range continues as a removal to A, B.
  The first version of that removal left only A and B as previous voters, and made C a learner at once. Seed 68409 of a long run then wiped B before A had drained it:
  one lost disk stopped the range until `recover --accept-data-loss`, although A, C and D held everything. The swap now lasts until A and B have drained each other, and D is then removed like any voter.
  Remembering all four nodes in the ring would also work, and would change its stored form.
- `OpenWriter` must fence two of the old three as well as two of the new.

The first planted bug, a D that votes without its drain, survived 6,000 random seeds: it needs a write that only A and C hold at the moment of the
swap. Two directed tests now build such states.

The first version of the property wrote without pause until the move ended. A seed that retains 4 log entries then never finished a copy, because
more entries than that arrive in a round trip. The writes now end after the seed's duration, as in any other run. The property
also skips a run in which a disk was full: in seed 127939 a node that still looked full was demoted before the move, which made the injected failure a second one.

On real processes (one 8-core virtual machine with 2 to 10% steal time, `faults/leave-neighbor-paused.json` at a data share of 0.01, alternately), the
p99 during the fault was as follows. No run broke a promise. The old moves stall only if the pause meets a range in its two-voter step, and with so little data that step is short.
The two builds differ in much else, so the 10 to 50 ms in the other seeds have no known cause.

| seed | first release | `e2b95db` |
|---|---|---|
| 1 | 43 ms | 54 ms |
| 2 | 26 ms | 78 ms |
| 3 | 2,966 ms | 56 ms |

## Full clusters

A move used to need two healthy voters to drain each other, which full disks cannot do. So new nodes stayed learners for ever. In a swap only the
new node stores anything, and the voters that stay may be full. Six full nodes saved 100 of 100 puts at the first probe, 10 s after three were added (real processes).

One added node restored only 58 of 100 puts. The planner copies as little as it can, and left two nodes at 15% above the mean share, which was 1.5% less
than before. A full node now gets half that tolerance. The last small moves then waited for ever at the limit of 80% of a disk, so a node may pass that
limit to relieve one that is past it. My first rule for that, a receiver whose planned share is smaller than its present one, failed: the
receiver had already handed over its part.

## A second failure during a repair

One voter is demoted, and then one of the other two fails. The survivor holds every saved write, so a third node can copy it. Time until the next
write is saved, with 8 nodes, production timeouts and a range so small that its copy takes no time; the range of 12 seeds:

| second failure | before | spare learner | and the source choice | and the writer's hedge |
|---|---|---|---|---|
| kill, before `--replace-after` | until the replacement (5 min by default) | not run | 0.02 to 0.22 s | 0.02 to 0.22 s |
| power loss, before `--replace-after` | the same | 1.9 to 4.3 s* | 2.8 to 3.0 s | 2.35 to 2.55 s |
| kill, during the copy | 0.10 to 0.42 s | not run | 0.01 to 0.22 s | 0.01 to 0.22 s |
| power loss, during the copy | 0.02 to 2.3 s | 0.02 to 2.9 s* | 0.02 to 2.0 s | 0.02 to 1.04 s |

\* An earlier form of the test, with other failure times.

- **Spare learner.** The controller does not wait for the 3 s of a demotion, only for a closed session or two missed heartbeats: a needless learner
  costs a copy, and no safety. Replacing the failed node at once would copy its whole arc, and not only the ranges that have stopped.
- **Source choice.** A learner drew a new source in each epoch, so it waited twice for the dead one. It now keeps its source, avoids voters that are
  down, and gives a dial 200 ms instead of 1 s.
- **The writer's hedge.** I first blamed the circuit breaker for the last 0.8 s, but each ring resets that. The write had an open attempt at the
  dead node, and its hedge had backed off to 1 s. A change of voters now restarts that backoff.

With real data the copy adds its own time. Letting the learner vote for new writes while it copies would remove that, and was not built: it
would confirm writes on a replica that cannot serve or recover them alone. Two failures within the 3 s before the first demotion still stop the
range until one returns, since the survivor may lack a saved write.
