# Demoting a voter that cannot keep up

## Problem

A stress test by a model limited one of 6 nodes to 10 Mbit/s, under 10,000 writes/s. At `0b590d3` it lagged by 12 s and stayed a voter. When its neighbor was killed, writes waited for over 30 s, against 0.7 s
if the first node was dead instead. A node that ran 4% of the time gave 6.6, 26 and 32 s. The controller knew silence, a hung disk and cut links, but not lag, and started a spare only for a missing voter.
Its probes also missed [connections that stall late](../bugs/replication/stalled-link.md).

## The rule

[Architecture](../../docs/architecture.md#slow-nodes) states it. The leader needs almost nothing new: each node already reported its lag in each range. Heartbeats gained the time of a sync, since a node
with slow flushes pulls into memory without lag, a flag for overload, and the neighbors whose connections stall. The long probes, their four counters and their 2.3 MB for each try are deleted.

| option | why not |
|---|---|
| Demote any voter that lags, and let it rejoin once it has caught up | A review of the design found three faults. The node counts as a healthy learner, which blocks the spare (run in the placement model). It flaps. And a dip on a remote rack's link, or an overload, demotes many nodes and moves their clients onto the rest (reasoning) |
| Count it as down, like a hung disk | Then it can never rejoin a range that has lost its quorum, and `--replace-after` gives away its arc for lag alone. It has a state of its own instead, which joins only for a quorum |
| Start the spare only when a second voter fails, as for a dead node | Lag never ends in a replacement, so its ranges would keep two voters for good. The second failure then costs the whole copy: 5 to 7 s in `helmsgate-small`. The price of starting at once is a paced copy that may be dropped |
| Demote without a spare, as in a cluster of 3 | A slow voter saves writes at once when another fails, and a learner must first catch up. So it keeps its vote |
| Judge each link by its last full pull | Under saturation one stream of a healthy voter can stay behind while the other is current (from the code). Links are judged by their share of silence instead |
| Demote during an upgrade | A controller replica of 0.4 drops the new flag. Until the last node is upgraded, `status` only names the lag, as before |

The doubling of the holds is the leader's own. The time since a demotion is replicated beside the other outages: when a new leader started the 30 s again, seed 60022999 was healthy only 30.4 s after its last fault.

## Lag does not show which node is slow

The first rule took "both others are current" for "both others are faster". Seven of 500 overload seeds then demoted a node that had not failed, and two more saved under 75% of capacity. All pass on 0.4.
With four equal, saturated links, writes go at the speed of the two voters that are ahead. The third gets the same records, never gains on its backlog, and lags by up to 9 s while the others show 20 ms.
A closed loop of 48 writes saturates the links without waiting for admission, so no node called that an overload.

| evidence that the node is slower | result for the nine seeds |
|---|---|
| It logs under 2/3 of the others' entries, or stalls longer | 3 fail. A fetched record is one entry and a proposed one two, so an equal node logs half |
| Under 1/2, and an overload is measured over 250 ms instead of 1 s | 2 fail. The leader had decided in the first second of a spike, from reports that were up to 2 s old |
| **Under 1/3, and a node reports the start of an overload at once** | Only 1099 fails |
| It lags at a rate that it has carried before | Rejected on paper: equal nodes carry the saturating rate for a second or two, and a node may be slow from its start |
| The others' queueing delay | Rejected from the traces: it was 15 ms there, and is 5 to 10 ms in a real cluster at peak with room to spare |

The cost: a node that carries nearly all of its load keeps its votes however it lags, unless the others [have headroom](#a-link-that-nearly-suffices). So does one whose link only has a long delay. If its neighbor then dies, the range runs at that node's speed until the spare for two lagging voters has joined.
In seed 1099 the demotion is right, since that node's flushes take 400 ms. The three others are limited by their CPUs, so 75% is the most that they can save, and they saved 66 to 74% beside the copies, which is a known issue.

**A slow leader took 10.6 s** in a traced run with 4% of a CPU. It lost its role after 4 s, needed 3 s to report to its successor, and was then observed for 3 s more, so the demotion came after the fault had ended.
A new leader now counts the lag that a node's first report shows, back to its own start. That node also logged three quarters as many entries as the others, with a lag of 8 s, and only its pauses of 300 to 700 ms showed it to be slower. So their limit fell from 400 to 50 ms.

**A first hold of 30 s cannot keep the promise of health within 30 s.** In that run, and in seed 61999, a node was demoted just after the faults had ended. No rule can avoid that, since the leader decides from past reports.
The first hold is now 21 s, so a node that lags only as a voter is tried somewhat more often. A second demotion within 11 minutes still holds it for 42 s or more.

## A link that nearly suffices

The stress test failed again at `3bd26bca`, three times of three: writes waited for 30 s. The link of 10 Mbit/s carried nearly all records, by fetches, so the node logged 43 to 50% as many entries as the others, and never completed a pull.
After its neighbor's death the two voters had to pull each other before a spare could join. Admission's lowest limit, 256 KiB, is 200 ms of that link, so the writes kept it full and that pull never ended.

By its own rate, such a node cannot be told from an equal one at the cluster's capacity. The difference is at the others, whose writes then wait in a queue.

| evidence | 500 overload seeds from 73000000, or their five failures | the stress test |
|---|---|---|
| None, after 6 s of lag instead of 3 | 5 demote a healthy node | Not run |
| The others' writes take under two syncs plus 4 ms | 2 of those 5 do: one node was catching up after the load had fallen, and one held up the closed loop itself | Not run |
| **That, and it logs at most 55% of their entries** | None of the 5. Those two nodes logged 62% or more | The slowest write takes 1.0 and 1.4 s, at a load average over 100 |

On a later build, 5 of all 500 save 68 to 74% of capacity, and do so without this rule too: 73000020, 73000156, 73000281, 73000353 and 73000447. A spare that copies as an experiment was rejected on paper: at capacity it costs as much as a wrong demotion.
**What remains:** with over 4 ms between the nodes, or beside a neighbor that has no clients, there is no such evidence. The second failure then lasts until the load falls below the slow link's rate.

## Wrong guesses

- **A limit of 1 s was too high.** The node that runs 20 ms of every 470 catches up in each turn, so its lag stayed near 470 ms. After its neighbor's death the slowest write took 21.6 s, because admission then limits the range to that round trip.
  So a voter also lags at 0.4 s, twice an idle voter's lag, if both others are four times faster. And two voters whose writers keep waiting get a spare.
- **Other voters that are current do not exclude an overload.** In the simulator, with disks of 12 MiB/s and one of 4 under a closed loop, the slow node was demoted while its neighbors' lag was 0.1 s. Nodes now report whether most writes wait for admission.
- **A spare for any two voters that lag made an overload worse**: the copies took every node's lag past 10 s in the simulator. It now needs a spare that is not overloaded, and at most one lagging node.
- **A very slow node never reports its lag.** In the benchmark, its heartbeats queue behind its data. It was demoted for silence, returned as a healthy learner that never caught up, and blocked the spare: 9.8 s.
  A disk of 1 MiB/s likewise counted as hung first. So such a disk is judged too, and a returning learner by its rate of copying.
- **Silence between two pulls is no stall.** With the simulator's short timeouts, every link counted as stalling. A neighbor is now silent only while an answer is overdue.
- **It may also stay silent.** On a saturated link the leader then takes it for dead, and a dead node gets no spare. Its neighbors now report that they hear it.
- **A spare that had caught up did not join**, because the rule for planned moves preferred the slow learner. It now ignores one that copies slowly.

## Measurements

All runs shared 32 cores with other work, at the load average shown. They are single runs.

**The stress test**: 6 nodes, 10,000 writes/s, small ranges, and the neighbor killed after 12 s. The figure is the slowest write after the kill, in seconds.

| first node | `0b590d3`, from the finding | first version (load 50) | final version (load 100 to 170) |
|---|---|---|---|
| 10 Mbit/s | over 30 | 0.12 | 0.27 |
| Runs 4% of the time | 6.6 to 32 | 21.6; 0.04 with the limit of 0.4 s | 0.32 |
| Dead, as a control | 0.7 | 0.66 | 1.03 |

The same test on a cluster that had just been upgraded from 0.4, one node at a time under 0.4's clients, gave 0.10 s. No write failed in the upgrade, during which a node of each release was slowed for 8 s.

**The simulator**: 6 nodes, and the neighbor loses power after 10 s. With a slow link, disk, flush or CPU, no write then takes 10 ms, and each test fails without the rule. 1,210 further fault seeds passed on the final version, and 4,000 on the first.

**`peak-slow-*-then-neighbor`**, with all data, at load factor 1. The figure is the worst second's visible p99, in seconds. The goal is 1 s at load factor 3 on an idle machine, and **is not shown**: the machine could not carry that load.

| fault | earlier versions, load 35 to 80 | final version, load 80 to 145 |
|---|---|---|
| Link | 0.03, 4.7 and 6.0 where it was demoted for lag; 7.0 and 9.8 where it fell silent | 1.3, 3.3, 4.5, 5.6 |
| CPU | 5.1 | 0.05, 1.2, 14.0 |
| Disk | 0.49 | 2.6, 6.6 |
| Killed, as a control | | 1.7 (load 85) |

In the three traced runs of the final version, the spares started 5 to 7 s after the slowdown. Their paced copies had not ended at the kill, so writes waited for the rest. Most later runs were saturated, with a p50 of 40 to 550 ms.
There a lowest rate of 128 MiB/s for copies gave 16.9 and 2.9 s, which decides nothing. In the run of 4.7 s all spares voted before the kill, and every node's lag rose at once, probably from the shared disk. The run of 6.0 s has no trace.

[repair-floor.md](repair-floor.md) has later runs at load factor 3 on an idle machine.

Doubling, halving and a rolling restart under the same load demoted no node. In 2 of 55 further overload seeds, the one node that had far slower hardware than the others was demoted before the spike, which that check now allows.
