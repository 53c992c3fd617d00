# A recovery starts an incarnation

## Problem

Of the 79 known issues of `0b590d3`, 10 came from `recover`, and several more needed it as a trigger. The command tried to continue a history whose evidence was gone.
Running writers kept their memory of keys that the recovery had changed. The controller guessed at lost opens, closes and adoptions from fences, from a writer history
on 32 nodes, and from which epochs nodes had heard. When the "lost" nodes came back, the two sides counted members and seconds to decide which one exits. Each fix added a rule, and each rule a finding.

The common case was clumsy too. After a power loss that one of six nodes did not survive, 3 of 6 ranges saved no write, `status` asked for four restarts with
`--skip-disk-verification`, and `recover` answered "no range needs recovery" (one run on real processes).

Other systems do not continue. etcd's restore starts a new cluster, TiKV and Ceph make the operator name what is lost, and CockroachDB picks one survivor for each range.

## Rules

1. **A recovery that may lose data ends every writer.** The ring has the incarnation's first writer epoch, and nodes refuse lower ones. No fence is interpreted.
2. **The operator names the lost disks, and the later incarnation wins.** A disk that the new ring omits stops durably at its first contact after `resume`. Its process stays up, so a second `recover` undoes a mistake.
3. **Only tools are served until `resume`.** Open names are reported as `recovered`. If the surviving replicas meet every majority, the table is exact, `IfEpoch` works, and leases restart 5 minutes after `resume`.
   Otherwise `IfEpoch` and `Adopt` refuse every earlier epoch, until the operator says `--any-epoch`.
4. **`--disks-not-restored` is a different command.** It passes the operator's statement to each survivor, which ends its waits, and the leader then retires the disks, unless a range has lost its quorum. Nothing else changes.

The choice of a range's source is a decision of its own.

## Options

| option | why not |
|---|---|
| Writers that outlive a recovery, as in 0.4 | Lost releases and adoptions make their memory wrong, and no repair of the table tells them |
| A new cluster ID | Every client would need a new configuration |
| Let leases lapse as usual after a recovery | All renewals end together, so the first zone to reopen would adopt every other |
| Go on by itself after a power loss that one node does not survive | For the survivors A and C, "A is intact" and "A lost a write that only B has" look the same. No timeout separates them, so a person or a supervisor must state it |
| Acknowledge at 3 of 3, or 3 of 5 | Safe and automatic, but the slowest disk enters the p99, or the cost rises by two thirds |
| Require two voters in every range for the lossless command | It refused a cluster in which a node had been down for 10 s before the power loss, although one of two voters has every write. It also accepted an unfinished swap. `HasLostQuorum` is the condition |
| Let the lossless command end an exclusion | The lost partner may have worked with the survivor, which the other replica cannot check |
| Replace the exclusions by Raft's own demotions | Simpler, but no more available in a prototype: 12 of 2,000 seeds stalled. The exclusions stay |
| Serve clients of 0.4 after a recovery | Their claims on keys outlive the writer, and they do not know the state `recovered`. They are refused, which is no wrong answer. The lossless command keeps serving them |

## One path, with a seal

The first plan had two paths: one Raft entry if most replicas survive, and a new group from the longest log otherwise. Reading it against the code showed three holes.

- Rings are ordered by version, and the Raft group is that version's high half. With an entry, a follower that got the new ring first would have discarded its replica.
- Between the survey and the new group, the old group could elect a leader and commit an open, which the "exact" table then lacks.
- A node could form a group, die before announcing it, and be named lost by the next command. With random steps, its number could be the higher one, and on its return every node would adopt its stale ring. 0.4 had needed its arbitration for that.

So the command always **seals** the survivors first. Each stores the new number durably, and stops as a lost node does. Only then are the logs read, and every later recovery chooses a number above
the seals. The entry path, the wait for a lost leader, the cancellation of a restart and the tokens of the leader all went with it.

The price: if the command dies after the seals, the whole cluster is stopped until it is repeated. And for some milliseconds the writer table is on one disk, so the command returns only once the group has its replicas again.

## What failed

- Any receiver could seal and form at first. `TestOverlappingRecoverAttemptsFormOneGroup` showed a second attempt sealing two of three nodes above the number of the group that the first had just formed.
  They stayed stopped. Now the first survivor runs that step, one attempt at a time.
- Removing a lost node from an unfinished swap by the rule for a replaced disk left one voter that could never finish. Sealed nodes pull every holder before they vote, so the range simply keeps all surviving holders.
- A `recovered` state in the table would have been erased by the first tool that opens the name, such as the import during the hold. It is a mark that only the end of an application's epoch clears.

## Limits

- Two sides that both recover draw the same number once in 4,096. Each then stops nodes of the other, and none joins the wrong side.
- A table counts as exact although a surviving replica's disk may have been rolled back. Counting only verified replicas would refuse every `IfEpoch` after a power loss.
- A cluster that never recovers pays one comparison of two integers for each request of a writer.
