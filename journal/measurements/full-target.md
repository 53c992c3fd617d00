# The full target

## Questions for separate machines

Written before the runs. One machine with 32 vCPUs holds about a sixteenth of `million-writes.json`.

1. Where do a node, a relay and a client spend their time at the target's load for each, on machines that lose time to their hosts? 15 nodes on 5 machines and 12 load machines answer that, and rehearse the scripts.
2. Do the fixes of the collapses remove the healthy p99 of seconds at a quarter of the target, and shorten a rack's loss and the clients' restart? The old and the new build must run on the same machines, whose speeds differ.
3. Do 240 nodes load the keys, and save a million writes a second for 10,000 clients with 100,000 leased names? Both earlier attempts [collapsed](where-the-time-goes.md#the-target-240-nodes-and-10000-clients), and nothing smaller did.

Each run stops after 7 minutes, or once a load process has failed.

**A million writes a second was not reached.** The keys now load, but the run then saves 100,000 to 150,000 a second, on a network that is limited in packets.

## The machines

Each has 8 vCPUs. A storage machine runs 3 nodes, and a load machine about 60 clients and 2 relays. Traffic passes through a tunnel in user space, in plaintext.
The hosts steal almost nothing from idle machines, and under load 19% of the median storage machine, 40% at the 90th percentile and up to 70%. [The earlier quarter](where-the-time-goes.md#a-quarter-of-the-target-60-nodes-2500-clients-84-relays-250000-writess) had 4 vCPUs for each node, and 5% at the median, so its figures are not comparable.
The faults are stops of processes, not deaths. Every figure is of one run.

## A quarter: 60 nodes, 2,500 clients, 250,000 writes/s

`7df5840e` is before the fixes of the collapses, and `896056a4` after their first versions. Both ran on the same 63 machines, the newer first and with leases of 10 s. Neither had a violation, and **both were overloaded from their first second.**

| | `7df5840e` | `896056a4` |
|---|---|---|
| Open 25,000 writers, s | 2.5 | 2.9 |
| Load of the keys, s | 14.1 | 7.0 |
| First load of the views, s | 8.2 | 8.6 |
| Seconds 4 to 15: saved writes/s | 218,000 | 233,000 |
| – visible p50 / p99, ms | 1,044 / 53,700 | 164 / 32,900 |
| – a plain round trip's p99; the generator's lateness at p99, ms | 148; 2,500 | 119; 2,300 |
| A node, and then a rack, is stopped: worst second | Hidden by the backlog | The same |
| All clients restart, s | 26.7 | 31.2, of which 19.8 to close behind the backlog |
| Failed writes | 0 | 15,253. The first error was a close in the restart, and some clients' leases had lapsed after the rack's stop |

With leases of 2 s, the 10 names of one client lapsed during the load, which ended that run. Its machine had 72% stolen; I did not establish whether the client ran at all in those 2 s.

A third run sampled each node. Nine in ten queued their requests, although no loop was over 77% busy. One with little steal had a limit of 550 KB, a save of 43 ms and 2,100 writes/s, beside two slow neighbors. That was [the admission limit](../decisions/varying-latency.md). Its fix ran only at the full size, where it cannot be told apart.

## The full size: 237 nodes, 10,000 clients, 100,000 names, 342 relays

The build is `5a2251ec` with that fix, and leases have 60 s. One storage machine was so slow that its idle nodes kept losing their votes, so they left the cluster: in the first run after the load, and in the second before it.

**The first run** offered a million writes a second. The opens took up to 128 s with the schedule's construction, and the keys loaded in about 30 s. The nodes whose metrics still answered then counted 50,000 to 230,000 saves a second. The clients had not finished their restart a minute after the run's end, and I stopped it. No answer was checked.

**The second run** was `million-writes-steps.json --load-factor 0.15`: 150,000 to 450,000 writes/s for 38 s, with all of the target's 260,000 cold reads and 110,000 new watches a second. Shares are of a storage machine's 8 vCPUs: computing is user time, and sending is system time and interrupts.

| phase | time | limit | half; 90%; last machine | single requests, p50 / p99 | computing; sending; disk; stolen | the machines wait for | why the last were last |
|---|---|---|---|---|---|---|---|
| Open 100,000 writers | 71 s | 0.05 s of round trips | 32; 33; 71 s | A client: 26 / 33 s | 3; 13; 0; 11% | Probably the leader, and a fence at every node for each open: 24 million messages | One machine, which was last in every phase |
| Load of 7.6 million keys | **40 s**; it had stalled twice | 1.2 s: 210 MB to each node | 38.8; 38.9; 40.1 s | A write: 2.8 / 25 s | 6; 19; 1; 14% | The slowest ranges, which hold the loader's window. Loops are 20% busy, and a node refuses 3 requests a second, against thousands before | No tail |
| First load of the views | 52 s | 0.8 s | 9.4; 11.2; 52 s | A client: 7.7 / 15 s | 4; 15; 0; 14% | Not traced | That machine |
| Writes, seconds 3 to 10 | **38,000 of 150,000 writes/s** | All, at 12.5 ms | All behind | A save: 44 / 104 s. A plain round trip's p99: **2.3 s** | 10; 29; 0; 22% | **The tunnels,** at 200,000 segments a second for a machine, with the tunnel's own. The nodes' loops are under half busy, and the relays' 90% | No tail |
| The backlog drains | About 80 s | | | | | The same | |
| The replicas converge | **64 s** | 30 s | | | | A second very slow machine, whose nodes kept losing their votes, and which I also removed | |

No write failed, all 7.6 million keys were right at the end, and no read was wrong or understated its lag. The one violation is that convergence. 4.6 million cold reads and 2.1 million watches timed out.

## The rerun

Written before it. Do the bounded read hedges, and relays whose checks follow the changes, end the collapse of the second run? It repeats that run's workload on as many machines, and stops after 7 minutes.

**They raise the rate by 2.5 times, but the cluster stays overloaded.** The build was `18f45a96` with the relay's fix, on all 240 nodes. For this run the benchmark did not wait for a healthy cluster after the load, which the slowest machines prevent.
These were other machines than before, so the comparison is rough.

| phase | time; before | half; 90%; last machine | single requests, p50 / p99 | the machines wait for |
|---|---|---|---|---|
| Open 100,000 writers | **10 s**; 71 | 7.7; 8.5; 10.2 s | A client: 6.3 / 8.6 s | Not traced |
| Load of 7.6 million keys | 35 s; 40 | 34.3; 34.5; 34.9 s | A write: 2.6 / 24 s | The slowest ranges |
| First load of the views | 31 s; 52 | 10.8; 13.5; 30.8 s | A client: 8.3 / 20 s | Not traced |
| Writes, seconds 3 to 10 | **95,000 of 150,000 writes/s**; 38,000 | All behind | Visible: 3.5 s / beyond the run. A plain round trip's p99: 0.8 s | The tunnels, at 230,000 segments a second. A storage machine computes for 10%, sends for 30%, and loses 16% to its host (55% at the 90th percentile) |
| Seconds 32 to 38 | 146,000 of 450,000 writes/s | | | The same. The rate rose with the load, where it had collapsed |
| The backlog drains; the replicas converge | About 55 s; 20 s | | | |

Clients hedged 4.9 million reads instead of 62 million. 1.6 million cold reads and 0.7 million watches timed out. No write failed or was lost. About 19 nodes at a time counted as down, and a relay's loop was 70% busy.

**The checker reported 15,242 violations, all in the one load process whose machine lost 73 to 86% of its time.** 9,041 were `unissued_write_visible`, and 6,201 `undelivered_write`.
They are probably the checker's own, by reading. A goroutine marks the writes of other processes as issued 10 s before their time, and the checker rejects a delivery that overtakes it, although its bytes are those of a scheduled write. It then counts that write as undelivered. That was not reproduced.

## What stands in the way

| miss | measurement | what would change it |
|---|---|---|
| The run collapses | **Clients hedged 62 million reads for 9.9 million,** and 0.4 million writes for 11 million. The round trip's p99 was 0.7 s in the first second | [Reads that add no load](../bugs/view/read-hedges-sustain-overload.md) when all voters are slow, which the rerun had. It still saved under two thirds of the load |
| A million writes a second on such machines | A tunnel took 2.2 cores at the same segment rate in both runs. A node and a relay exchange about 12 writes a second, so nearly every message is a packet: about 20,000 for a node at the target, computed, against about 10,000 that three nodes of a machine each sent | Fewer relays with several cores each, or a delivery gap beyond 17 ms where packets queue |
| Relays saturate in an overload | A quarter of a relay's CPU time is `gate.releaseMessages`, which checks the held watches of a range again each time, and 16% the router's checks of its sources | Fixed before the rerun, whose two profiles of relays have a third in system calls |
| A p99 of 33 ms, and the worst seconds of faults | No run of this size was healthy, so neither was measured. The load machines were saturated too: the generator was seconds late | More machines than 2,048 vCPUs, or quieter ones |
| 10,000 writes/s for each core | 3,200 on 18 machines at `7df5840e`: 0.6 of a core for a node, and 0.7 of relays. System calls are 35 and 40% of that, and the rest is flat | Fewer packets, as above |
| A restart within 10 s | The opens alone took 32 s. [Fences in shared rounds](../decisions/mass-restart.md) came after this build | |

## Mistakes

- I scaled only the writes for the second run, and so measured the same collapse twice. A run without cold reads would have tested the guess above.
- The benchmark waits for a healthy cluster, which one very slow machine prevents. That idled 2,000 cores for over two minutes.
- Two runs of the quarter were lost to ports that the previous run still held, and two results were merged before their last process had ended.
- The clusters took 801 core-hours, and the rerun 328.

## Two cases on one machine

Three alternating runs each on an idle machine with a real disk, before these fixes. The figure is the worst second's p99 in ms.

| workload | 0.5 | `e1161af4` |
|---|---|---|
| `peak-double-cold-reads.json --load-factor 3` | 356, 461, 795 | 557, **5,440**, 218 |
| `peak-gigabit-large-values.json --data-share 0.01` | 87, 29, 42 | 35, 34, and 17,826 with 51% stolen |

[splits-at-peak.md](../decisions/splits-at-peak.md) traces the first. The second does not reproduce the reported 430 ms.
