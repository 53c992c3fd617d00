# Where the time goes

## Questions for separate machines

Written before the runs. One machine with 32 vCPUs holds a tenth of Helmsgate's load, and no run of release 0.5 has had its 60 nodes or the target's 240.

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

## Question for a last cluster

Written before it. The full size never reached its load, and the first run of a quarter of it lost most of its results. What do a node's failure and a rack's loss cost through relays, at the target's load for a node? The same 102 machines answer that.
