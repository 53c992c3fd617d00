# A floor for repair

[changes-at-peak.md](changes-at-peak.md) has the cause of the slow runs below, and brings the early spare back.

## Problem

Beside saturated sources the pacer held a repair at 15 MB/s, so 100 GB would regain three copies only after up to an hour (extrapolated).
The spares of a [lagging voter](lagging-voters.md) had not finished when its neighbor died 10 s later, and a dead node gets no spare before `--replace-after`.
The goals for the worst second's visible p99 were 200 ms for the first fault, and 1 s for the second.

## The rule

A node's transfers share a lowest rate of 128 MiB/s, instead of 16, while one of them is for a range with under three voters, or for a voter. Twice the incoming writes are added, as before.
The rate counts 1,000 bytes for each key. A range without a quorum was already unpaced. No flag sets the floor, and a link of 1 Gbit/s, which it would fill, was not measured.

## Measurements

`peak-*-then-neighbor --load-factor 3`: 6 nodes, all data, 50,000 writes/s, and about 290 MiB in a range. The neighbor is killed 10 to 11.5 s after the first fault. Each row is **one run** on an otherwise idle 32-vCPU virtual machine,
with all nodes on one disk or in a tmpfs. A temporary patch logged ring changes and transfers. The first fault hit the controller's leader in every run. Times are seconds after it, and latencies the worst second's visible p99 in ms.
A fault's figure covers its node's keys that have a quorum, for the first fault in its first 10 s. "Run" covers all keys and seconds, also those in which both nodes return.

| first fault | build | data | steal | spares start | spares vote | first | second | run |
|---|---|---|---|---|---|---|---|---|
| Link | Floor | disk | 1% | 6.1 | 8.6 to 8.7 | 62 | 56 | 54 |
| | Early spare | disk | 1% | 5.0 | 7.1 to 7.3 | 47 | 46 | 479 |
| CPU | No floor | disk | 2% | 9.4 | 13.6, 14.1; the third spare was the neighbor | 44 | 3,523 | 3,392 |
| | Floor | disk | 1% | 6.1 | 7.9 to 8.0 | 20 | 56 | 3,916 |
| | Floor | tmpfs | 0% | 5.4 | 6.9 to 7.1 | 14 | 20 | 18 |
| | Early spare | disk | 7% | 4.7 | 11.4; the third spare was the neighbor | 2,073 | 268 | 1,958 |
| Disk | Floor | tmpfs | 0% | 4.4 | 11.1 to 12.0 | 1,311 | 375 | 1,237 |
| | Early spare | disk | 0% | 4.4 | 13.4 to 16.8 | 11,141 | 7,799 | 10,748 |
| Killed | Floor | disk | 32% | 10.1 | 12.0 to 12.1 | 32 | 684 | 2,720 |
| | Early spare | disk | 1% | 3.7 | 9.3 to 9.7 | 1,491 | 1,475 | 1,638 |
| | Early spare | tmpfs | 21% | 3.4 | 6.1 to 6.6 | 145 | 410 | 408 |

"Early spare" is the floor with the rule of the last section, which should not affect a slow first node. "Second" is the worst of both nodes' keys after the kill. No run had a violation or a failed write, where the output showed those counts.

- **The second fault depends on whether the spares vote by then.** If they do, the kill itself costs under 60 ms. Otherwise two ranges have no quorum until their copies end: 2 s for 290 MiB, unpaced, and more in proportion to the data.
  No floor changes that for a large range. Only a learner that votes while it copies would, which [planned-moves.md](planned-moves.md#a-second-failure-during-a-repair) rejects.
- **Detection takes longer than the copy**: 4.4 to 9.4 s against about 2. It includes an election of 1 to 2.7 s, after which the new leader observes for 3 s. So the run without the floor missed mostly by its late demotion, and does not isolate the floor's gain.
- **The floor is reached where the storage keeps up**: 290 MiB took 1.3 to 2.3 s in the four undisturbed runs with a slow link or CPU. Without it the pacer had fallen to 57 to 79 MiB/s. Sources with a saturated CPU were not measured.
- **Its cost** in those four runs was a p99 of 14 to 47 ms during the copy, against 7 to 18 ms before it.
- **Where the storage does not keep up, a copy costs seconds.** In four runs it took 5 to 10 s although the pacer allowed 160 MiB/s or more, and the p99 was 1.3 to 11 s meanwhile. The nodes' p99 for a disk commit was 27 to 99 ms in those runs, against 2 to 16 in the others.
  Three copies and six logs share one disk here, and `slow_disk` also puts every node behind FUSE. The floor forbids the pacer to yield to that. No such run was repeated without the floor, so its share of this cost is unknown.
  The 479 and 3,916 ms under "run" lay outside the faults, probably in the catch-up of the two returning nodes, which has the floor too.

## Saturated sources

`peak-kill-then-neighbor` with all nodes and clients on 6 CPUs left a range without a quorum for 10 s. Its spare had started 5 s before the kill, and copied 2 to 36 MiB/s although nothing paced it.
A trace of a second run, with 60% steal, showed 8 unanswered chunks and under 10 MiB/s for 17 s. The other spare was as slow until it passed 20 MiB/s once, which earns a connection of its own, and then ran at 25 to 137.

The link's bulk stream moved one chunk of about 200 KiB in each batch of either loop, so that a copy would not hold the loop. With batches of 20 ms that is 10 MB/s, which never qualifies for the second connection.
A connection now moves one more chunk for each 0.5 ms of the typical batch, up to 7. A loop with shorter batches is unchanged.

| loop with batches of 5 ms; KiB in a batch, 3 or 4 runs over loopback | sender | receiver | both |
|---|---|---|---|
| One chunk | 212 to 224 | 140 to 154 | 107 to 114 |
| **In proportion to the batch** | 592 to 712 | 423 to 646 | 273 to 375 |

The 6 CPUs were not run again, since the machine was too noisy for a comparison. So only that test shows the gain.

| option | why not, on paper |
|---|---|
| The second connection at once for a range without a quorum | Its only survivor may have a slow link, whose queue would then delay the votes of other ranges and end the link |
| A lower rate for the second connection | The same, for links of 20 to 160 Mbit/s |
| Qualify by the bytes in a probe's round trip | It needs a second meter, and leaves large values and fetches as slow |

I first took the bulk window for the cause, as if it counted the loops' delay as a queue. It only follows what one batch passes.

## An early spare for a dead node: built, and not kept

Commit `0f4516b9` has its code.

The rule gave a range a spare once its third node had been down, outside maintenance, for as long as the copy takes at 256 MiB/s. So 300 MB get one with the demotion, and 33 GB after 2 minutes, which a reboot does not reach.
A spare at every demotion was rejected on paper: each reboot of a large node would start three copies, and discard them.

It made the spares vote before the second kill in both runs. But every outage of over 3 s in a small cluster then pays for three copies and their swaps back. That raised the first fault from 32 ms to 145 ms in a tmpfs, and to 1.5 s on the disk.
A single failure is far more frequent than two neighbors in 10 s. Eight tests of the controller and the simulator also failed with it. Most seem to assume two voters after a demotion, and one showed that it ends a known issue of maintenance. They were not examined further.
So **the goal of 1 s after a killed node's neighbor dies is missed**. Measure the rule again with a disk for each node.

## Overload seed 1018

It is the known issue of two links of 10 Mbit/s beside flushes of 400 ms, with values of 1 MiB. At `f989ee2f` the quiet writer waited 2.19 s, against a limit of 2.04. It now passes with 1.62 s, with and without the floor.
Nothing was fixed for it, and `TestSpikeWithLargeValuesOnTwoSlowLinksKeepsItsLimits` still finds a failing seed.
