# A comparison on separate machines

## Problem

The rebuilt data path had been compared with Valkey on one machine only, and at 60 machines with nothing. A run of 60 storage and 80 load machines
costs too much for development. Machines have 4 vCPUs, those of the market's writers 8, and their traffic passes through user-space tunnels.
Some lose 1 to 2 cores to their hosts, so one run's p99 varies by a factor of 2. Figures are visible p50 / p99 of the worst class in ms, from one run of 10 to 12 s each.

## A smaller cluster with the same effects

We expected the scaling rule at 18 storage and 24 load machines to show what 60 show. It does not, because it keeps a node's writes but not its number of clients.

| `64074c6` | visible | highest lag, healthy | worst second of a paused node's keys | packets for each write |
|---|---|---|---|---|
| 60 nodes, 400 clients | 31 / 112 to 123 | 2.3 s | 2,435 | 12.9 |
| `steady.json --storage-nodes 18`: 120 clients | 16 / 52 | 0.3 s | 117 | 10.7 |
| **`steady-18.json`**: 400 clients, each with 3/10 of the traffic | 20 / 72; 22 / 73 | 0.8 s; 1.4 s | 558 | 13.2; 12.8 |

## Driving Valkey

On one machine, one monitor polls every server and Sentinel each 20 ms for all clients. Eighty load processes doing so would send each Sentinel over a million commands
a second. They subscribe to the Sentinels' events instead, as Sentinel clients do, and ask only about the shard that an event names. A replica that most Sentinels report as down loses its subscribers.

| 18 nodes | disk | clients | visible | packets for each write |
|---|---|---|---|---|
| 1 primary on each 3 nodes | loop device | 120 | 30 / 75 | 6.3 |
| The same with 2 I/O threads | | | 19 / 9,830 | 6.6 |
| 2 primaries | | | 24 / 173 | 8.8 |
| 3 primaries | | | 22 / 59; 18 / 103 | 10.4; 11.0 |
| The same with one connection for each writer and shard | | | 27 / 243 | 10.0 |
| 3 primaries | | 400 | 31 / 170 | 14.7 |
| 1 primary | the machine's own | 400 | 17 / 109 | 12.3 |
| 2 primaries | | | 18 / 121 | 14.9 |
| **3 primaries** | | | 21 / 79 | 16.4 |

Valkey's loop waits for each fsync, so a loop device costs it much more than it costs ringkv (20 / 72 against 22 / 73). The comparison therefore uses the machine's own disk for both.

In the run with I/O threads, one overloaded primary missed Sentinel's 500 ms. The failover lost 2,648 confirmed writes, counted once for each process that read the key. Runs without
a fault therefore give the Sentinels 5 s, and runs with faults 500 ms: each is Valkey's better case.

## The quorum check

With one voter dead and its neighbor paused, the benchmark reported 2,463 writes as saved without a quorum. It compared every write with the first placement, but a spare node had
become a voter after 2.3 s. Until then the range's writes waited, as they must.

| option | outcome |
|---|---|
| Skip the check when a cluster has a spare node | Rejected: that is every cluster of over 3 nodes |
| Count any running node that was ever a replica | Rejected: it would excuse the whole fault |
| **Sample the voters every 200 ms while two nodes are stopped** | A write may count a node that the samples around it name as a voter. Learners no longer count, and the check also runs with joins, leaves and replacements. It cannot see a write that one disk confirmed in the last 200 ms before a promotion |
