# Where the time goes

## Questions for separate machines

[What stands in the way](#what-stands-in-the-way) sums it up. These were written before the runs. One machine with 32 vCPUs holds a tenth of Helmsgate's load, and no run of release 0.5 has had its 60 nodes or the target's 240.

1. At Helmsgate's size, which phase is furthest from the hardware's limit, what do the machines do meanwhile, and where does the load saturate? This needs 60 storage and 36 load machines. Six small machines rehearse the scripts first, and the same 96 then run a quarter of the target.
2. Do 240 nodes save a million writes a second for 10,000 clients, and what do a rack's loss and a restart of all clients cost then? An open and a relay's streams grow with the ring, so [the slices](ten-thousand-clients.md) left that open. This needs about 1,800 cores.

## The machines

Storage machines have 4 vCPUs, and load machines 8, all AMD EPYC. Their traffic passes through user-space tunnels. `machines.py probe` ran on 60 idle ones at once:

| | the median machine | 90% | the slowest |
|---|---|---|---|
| Round trip of 1 byte, p50; p99, ms | 1.6; 4.3 | 3.3; 15 | 7.0; 30 |
| One connection, MB/s | 184 | 69 | 41 |
| CPU time for a lone packet, the probe's own included, µs | 160 | 500 | 1,100 |
| Sync of 4 KiB, p50; p99, ms | 0.14; 0.36 | 0.18; 1.5 | 0.22; 4.0 |
| Synced writes of 16 MiB, MB/s | 2,200 | 1,600 | 1,000 |

Under the load, a tunnel takes 13 µs for each TCP segment, and a round trip 4.8 ms, with a p99 of 35 to 60. **The hosts steal much of the CPU time:** 13% of the median storage machine's, 34% at the 90th percentile, and 62% of the slowest's. Load machines lose 16, 44 and 64%.

## Helmsgate: 60 nodes, 400 clients, 150,000 writes/s

One run of `phases.json --data-share 0.001` at `4a8fea09`, in plaintext, with 3 racks and 42 load machines. It has all of Helmsgate's active keys, but 1.44 million keys and 15 GB instead of 200 million and 2 TB. No write failed, and it had no violation.
Machines are the load machines, whose clients issue the requests. Shares are of the storage machines' 4 vCPUs, up to the time of the 90%: **computing** is the node's user time, and **sending** its system time and the tunnel. The rest is idle. A cause that no counter shows is marked "probably".

| phase | time | limit, and how it is counted | half; 90%; last machine | single requests, p50 / p99 | computing; sending; disk; stolen | the machines wait for | why the last were last |
|---|---|---|---|---|---|---|---|
| Start of the nodes | 2.5 s, for `init` | 0.01 s: a survey and a commit | All at once | | idle | A timer: a new node first waits for signs of an existing cluster | No tail |
| Connect, and open 841 writers | 0.71 s | 0.03 s: 1 round trip, and 3 for each of up to 5 writers | 0.32; 0.46; 0.71 s | A client: 260 / 457 ms | too short to sample | Probably the slowest node's fence, in every open | More work: the market's clients open 5 writers in turn |
| Load of the keys | 5.9 s | 2.0 s: 362 MB to each node at 184 MB/s | 5.7; 5.9; 5.9 s | A write: 141 / 3,998 ms | 7; 38; 1; 13% | Admission: a node sheds 720 requests a second, and an admitted save takes 16 ms | No tail: every machine writes to the slowest range |
| First load of the views | 4.4 s | 0.4 s: 70 MB to each load machine | 1.7; 3.0; 4.4 s | A client: 1,581 / 4,260 ms | 3; 14; 1; 9% | The clients, which watch 4 classes in turn, and spend two thirds of their CPU time in the kernel | A slower machine: 55% stolen |
| Steady writes, to visible | **26 / 514 ms** in the worst class; 24 / 98 in the next run | 2.5 ms: 3 hops and a sync. Under load those hops take 7 ms, and one round trip's p99 is 60 | The worst second of the next run: 132; 176; 182 ms | | 7; 38; 1; 16% | See the hops | Slower machines: the slowest keys of the seconds over 1 s are on a node that had 62% stolen, and on a neighbor |
| – until the client is called | | 0 | | p99 14 ms | | A stolen CPU | |
| – to the origin, and the reply | | 1.6 ms | | p50 about 8 ms: the save's 13.4 / 328 ms, less the next row | | The tunnels, and a batch interval of up to 3 ms | |
| – at the origin, until 2 replicas have it | | 1.7 ms | | 5.7 / 46 ms, of which a sync is 0.4 / 4.9 | | The tunnels. A sync is in flight 72% of the time | |
| – from the acknowledgement to a view | | 0 | | 7.9 / 45 ms | | The source's gap between two packets to a client | |
| A node dies silently, at 170,000 writes/s | Worst second 171 ms | About 60 ms: one late round trip, and a repeat | Worst second 169; 210; 243 ms | 25 / 117 ms | 7; 38; 1; 14% | As when healthy | The fault is below the noise |
| A rack is lost for 10 s | Worst second 492 ms | The same | Worst second 459; 528; 569 ms | 28 / 215 ms | Survivors 8; 42; 1; 15% | The slower of two voters: the origin's p99 rises to 70 ms | No third voter can replace a slow machine |
| All clients restart under load | **7.6 s** | 0.4 s: the opens and the views | Closed 0.6; 0.7; 0.8 s. Opened 1.6; 3.5; 3.9. Views loaded 7.1; 7.4; 7.6 | A client: 6.6 / 7.4 s | 9; 39; 2; 11% | Probably the slowest node, for up to 1 s in each open; then views, which load beside a phase 1 for every key | Opens: more work, as above. Views: no tail |

**The machines mostly send, or have no CPU.** A node uses 0.27 of a core in user mode and 0.29 in the kernel, and its tunnel 1.24. Its loop is in a batch for 64% of the time, which includes stolen time.

### More load

`steps.json`, one run, 5 s for each row. No write failed.

| offered writes/s | saved | visible p50 / p99, ms | a node's cores; its tunnel's | its loop's busy time | socket writes/s |
|---|---|---|---|---|---|
| 150,000 | all | 24 / 98 | 0.57; 1.28 | 64% | 14,300 |
| 300,000 | all | 28 / 108 | 0.66; 1.33 | 75% | 15,200 |
| 450,000 | all | 34 / 399 | 0.71; 1.34 | 82% | 15,000 |
| 600,000 | 592,000 | 53 / 7,602 | 0.77; 1.36 | 89% | 14,100 |
| 900,000 | 844,000 | 371 / 5,014 | 0.83; 1.40 | 93% | 13,800 |

The slowest range saturates between 450,000 and 600,000 writes/s, which is 10,600 to 13,000 for each busy core of the nodes. The other ranges still keep up at 900,000.

Valkey 9.1 ran `steady.json` on the same machines, with 2 primaries on each 3 nodes and no Sentinel: 26 / 1,352 ms in the worst class, and a save took 23 / 860 ms, on 0.59 of a core for a node.

## Questions for a second cluster

Written before it. The first had a p99 of 98 to 514 ms, where a build before 0.3 had 46 to 70 on other machines. **Is that the release or the machines,** and which machines cause the tail? Only 0.4 and 0.5 in turn on the same ones can say.
And do the [changes to the open](../decisions/mass-restart.md) shorten a restart of a quarter of the target, where slow machines and not one machine's CPUs set the time?

### Answers

The second cluster's machines lost as much time: 10% at the median, 41% at the 90th percentile and 65% at most. `steady.json --warmup 4 --duration 12`, in this order, with no violation or failed write. 0.5 has the changes to the open.

| store | visible p50 / p99, ms | save | a round trip's p99 | a node's cores |
|---|---|---|---|---|
| 0.5 | 24 / 78 | 12 / 70 | 36 | 0.52 |
| 0.4 | 25 / 117 | 11 / 110 | not comparable | 0.47 |
| Valkey, 2 primaries | 21 / 68 | 18 / 72 | 33 | 0.58 |
| 0.5 | 24 / 141 | 11 / 142 | 44 | |
| 0.4 | 26 / 114 | 14 / 100 | not comparable | |

**It is the machines.** 0.4 and 0.5 do not differ beyond the noise, and the p99 is 2 to 3 times that of a plain round trip. Valkey's one run here was the best of all, and its run on the first cluster the worst: it cannot avoid a slow primary, but has no tail of its own.
Much of the tail starts at the writers. In a healthy second of the next run, the median load machine's saves had a p99 of 49 to 100 ms, and the slowest one's 240 to 1,220. That was one of the same three machines in every second.

`phases.json` again, after the changes to the open:

| phase | first cluster | second cluster: half; 90%; last |
|---|---|---|
| Connect | 0.7 s | 0.6; 1.1; 1.4 s |
| Load of the keys | 5.9 s | 7.2; 7.4; 7.4 s |
| First load of the views | 4.4 s | 2.7; 3.7; 3.8 s |
| Steady writes | 26 / 514 ms | 24 / 147 ms |
| A node dies: worst second | 171 ms | 270 ms: 120; 142; 582 |
| A rack is lost: worst second | 492 ms | **1,532 ms**: 1,409; 1,679; 1,704. In 9 of 10 seconds the slowest keys were on one surviving node, which had 62% stolen |
| Restart: opened | 3.9 s | 0.7; 1.5; 1.9 s |
| Restart: views loaded | 7.6 s | 4.5; 4.7; 5.8 s |

## The target: 240 nodes and 10,000 clients

**A million writes a second was not reached. The load of the keys collapsed in both attempts.** The largest cluster available had 250 machines of 8 vCPUs: 81 with three nodes each, and 168 with 60 clients and 2 relays each.
`million-writes.json` has 100,000 writer names, and 7.6 million keys with 32 GB, instead of 2 billion and 20 TB. The second attempt left out the 18 machines with the most stolen time, and had 150 load machines; others then lost as much.
Neither produced a result file, so these figures are from logs and `machines.py`, and **no answer was checked**. Each cell has the first attempt, and then the second.

| phase | time | limit | half; 90%; last machine | the median storage machine's cores: computing; sending; stolen | the machines wait for | why the last were last |
|---|---|---|---|---|---|---|
| Start of the nodes, and `init` | 5 s | 0.01 s | All at once | idle | As above | No tail |
| Build the schedule, and open 100,000 writers | 106 s; 133 s. The schedule takes about 25 and 45 of them | 0.05 s for the round trips; 13 s at the [leader's](../decisions/mass-restart.md#what-stands-in-the-way) 130 µs for an open on these machines | 68; 76; 106 s. 81; 94; 133 s | 0.3; 2.0; 1.5. 0.4; 2.0; 0.7 | The controller's leader, whose machine computes on 1.2 cores for 30 s | Slower machines, which lost two thirds of their time |
| Load of the keys | **40% after 110 s, and then a stall. 48% after 70 s, when I ended it** | 1.2 s: 210 MB to each node, at 184 MB/s. A quarter of the size takes 4.9 s | None finished | 0.4; 2.5; 1.0. 0.4; 2.4; 0.9 | Admission. A machine saves 100 to 850 writes a second, and refuses 2,000 to 8,000 requests. 60 nodes save 6,400 each | |

The benchmark keeps as many creates in flight for each node as at a quarter of the size, about 10,000. So the amount of work does not explain it. Three mechanisms show, and I could not weigh them against each other:

1. **A window cannot be below one request.** 10,000 clients with one each cost 40 MB, and a node queues 32 MB. So it refuses requests that keep to their windows, and clients repeat them. The limit of open requests fell to 0.2 to 1.4 MB on slow machines, where a save took 500 to 1,000 ms. `TestTenThousandClientsWithOneRequestEachAreNotRefused` shows the refusals.
2. **Slow nodes flap.** A node with 60 to 75% of its time stolen answers its neighbors so late that it counts as cut off. It is demoted, and returns. The ring had 7 versions a second: 1,002 by the end of the first attempt, in which one node had lagged for four minutes, and its range had stopped. The links all worked once the processes had ended, and I did not trace that stop. Each version goes to 10,000 clients, and restarts the proposals of its ranges.
   `flapping_test.go` in the simulator shows it. One of 6 nodes that is silent, or late to its neighbors, for 6 s of every 10 is demoted 6 times in a minute, with about 50 ring versions. With stalls of 1.4 s it counts as lagging, which has a backoff: 1 demotion, and 6 versions.
   The stopped range did not appear in 24 simulated runs of 100 s, with 12 nodes and stalls of up to 7.5 s. With a whole rack starved, no write took over 8 ms. With 2 to 4 random nodes, some took up to 23 s, and none stayed behind once the stalls had ended.
3. **A client's work grows with the ring.** In one load process's profile, new rings took 21% of the CPU time, and the polling of 240 ranges' waiting keys 24%. It used 3 cores to save almost nothing.

The first two need no slow machine in principle, but whether 240 dedicated machines would collapse is **unknown**. The next steps are a window that can pause a client, a backoff before an impaired node is promoted again, and ring changes that cost a client only the changed ranges.
My mistake was to give the most expensive run no stop condition: the first attempt stalled for two minutes before I looked. The cluster took 473 of all 820 core-hours.

## Question for a last cluster

Written before it. The full size never reached its load, and the first run of a quarter of it lost most of its results. What do a node's failure and a rack's loss cost through relays, at the target's load for a node? The same 102 machines answer that.

### A quarter of the target: 60 nodes, 2,500 clients, 84 relays, 250,000 writes/s

This is **the largest size of the target that completed**. One run of `million-writes.json --storage-nodes 60` at `25939813`, with 25,000 writer names, 1.9 million keys with 8 GB, 2.2 million deliveries/s, and 2 relays on each load machine.
A client lists those, and two of each other rack. No write failed, and it had no violation. Stolen time was 5% at the median, 33% at the 90th percentile and 53% at most. Shares are counted as above.

| phase | time | limit | half; 90%; last machine | single requests, p50 / p99 | computing; sending; disk; stolen | the machines wait for | why the last were last |
|---|---|---|---|---|---|---|---|
| Connect, and open the writers | 2.5 s | 0.05 s: 3 round trips for each of 10 writers | 1.6; 2.0; 2.5 s | A client: 1.3 / 2.2 s | 3; 28; 1; 11% | The leader, whose loop is 82% busy against the others' 28% | Not traced |
| Load of the keys | 4.9 s | 1.1 s: 210 MB to each node | 4.8; 4.9; 4.9 s | A write: 291 / 3,244 ms | 8; 31; 1; 7% | Admission: a node saves 6,400 writes a second, and refuses 4,500 requests | No tail |
| First load of the views | 7.1 s | 0.8 s: about 150 MB to each load machine, computed | 4.5; 5.0; 7.1 s | A client: 4.0 / 6.4 s | 5; 16; 3; 6% | Not the nodes, which are 27% busy. Relays are 45% busy, and a client watches 4 classes in turn | A slower machine: 51% stolen |
| Steady writes, to visible | **30 / 1,204 ms**; highest lag 5.6 s | 12.5 ms: as above, and a relay's 10 ms | In a good period, the worst second: 150; 257; 963 ms | | 10; 40; 2; 12% | See the hops | Probably changes of relay, below |
| – until the client is called | | 0 | | p99 15 ms | | | |
| – until the acknowledgement | | 3.3 ms | | 21 / 385 ms, of which 5.7 / 47 at the origin | | The relay, whose loop is 73% busy | |
| – from then to a view | | 10 ms | | 5.7 / **827** ms | | The relay. A node's lag is 25 ms, and a relay's 105 at the median | |
| A node dies silently, at 283,000 writes/s | Worst second 2.7 s | About 40 ms | 1.4; 1.8; 6.4 s | 33 / 1,819 ms | 10; 39; 2; 13% | As when healthy, whose worst second was about 2 s | The same |
| A rack is lost for 10 s, with its relays | Worst second **6.9 s**; highest lag 7.7 s | 0.8 s: a third of the views load again | 6.8; 7.2; 7.2 s. A second over 200 ms until the rack returns | 57 / 4,981 ms | Survivors 12; 40; 2; 10% | Relays, which get 50% more clients and hold 2,400 to 8,600 requests. Saves take 3.8 s at p99, but 0.18 s at the origin | No tail: all read the late writes |
| The rack returns | Worst second 4.4 s | 0 | 3.0; 5.4; 6.1 s | 48 / 2,261 ms | 12; 37; 4; 8% | The nodes' catch-up: the origin's p50 rises from 6 to 32 ms | Not traced |
| All clients restart under load | **13.8 s** | 0.9 s | Closed 1.1; 1.2; 1.8 s. Opened 7.8; 8.3; 9.3. Views loaded 11.6; 12.3; 13.8 | A client: 10.9 / 12.3 s | 10; 28; 1; 8% | The leader, 96% busy for 6 s. Then the views, beside a phase 1 for every key | Not traced |

**Changes of relay probably cause the healthy tail.** With no fault, a relay's number of clients changed in 164 of 462 seconds of the load machines. Of 24 seconds with over 300 held requests, 22 followed such a change within a second, where chance would give about half.
A relay that gets no CPU for 100 ms loses clients, each of which then loads 6,300 keys at a relay that lacks many of them, which delays that relay's own clients. The clients' own count of changes was not collected.
The simulator shows the mechanism, in `TestStallOfARelayDelaysTheClientsOfAnotherByLessThanItsDuration`. One of two otherwise idle relays stalls for 120 ms, and 13 to 15 clients with 6,000 keys each leave it. The other's own clients then get a write after 289 to 300 ms instead of 5, in three seeds.
Clients whose timeout is 1 s stay, and it remains 5. With preloaded prefixes instead of keys, a smaller run had 10 ms. The relays' CPU times are assumed: 20 µs for a message, and 40 for a KiB. That this explains whole seconds is still only the correlation.

`million-writes-steps.json` on the same machines, 6 s for each row:

| offered writes/s, all saved | visible p50 / p99, ms | cores of 60 nodes; of 84 relays | writes/s for each busy core |
|---|---|---|---|
| 125,000 | 20 / 116 | 36; 39 | 1,700 |
| 187,500 | 55 / 3,146 | 47; 51 | 1,900 |
| 250,000 | 32 / 373 | 41; 47 | 2,800 |
| 312,500 | 48 / 2,720 | 48; 51 | 3,200 |
| 375,000 | 49 / 1,442 | 46; 50 | 3,900 |

Throughput had not saturated at 375,000, but no step had a steady tail. Eight watches timed out. At 125,000 the p99 is 3.6 times a round trip's.

The first cluster also ran this workload, at `4a8fea09`. A load machine with 65% stolen never finished its last reads, and I kept only 14 of 42 results, so that run is unchecked. Some creates of a range with two slow voters waited 50 s there, and the last client had restarted after 31 s.

## What stands in the way

| miss | measurement | what would change it |
|---|---|---|
| The full target does not load its keys | The three mechanisms above | Named there |
| A p99 of seconds through relays on slow machines | 827 ms of it follow the acknowledgement, while nodes lag by 25 | A client that leaves a slow relay only if the load elsewhere is cheaper than the wait |
| A rack's loss costs 6.9 s with relays, and 0.5 to 1.5 s without | The surviving relays' loops are 85% busy, with thousands of held requests | More relays, or relays that use several cores |
| 10,000 writes/s for each busy core | 3,900, and 8,200 for the nodes alone. A node makes 14,000 socket writes a second at any load, which take 0.3 of a core | Fewer and fuller packets, which cost latency |
| A restart within 10 s | The leader needs about 240 µs for a name's close and open | [One command for many names](../decisions/mass-restart.md#what-stands-in-the-way) |
