# Two terabytes

## The question

Written before the run. The most that had run was 15 GB on 60 nodes, and one machine's disk holds about 30 GB.
Does a cluster load 200 million keys with 2 TB of values, serve 150,000 writes a second on them, and replace a dead node while a second one fails?
A machine has a disk of 32 GiB, so 216 storage machines are about the fewest that hold three replicas by the sizing rule.

A rehearsal on 12 machines comes first. The run stops after 22 minutes, or if the fill's rate predicts over 10.

## The answer

**It loads the data, keeps it, and replaces the node. It did not serve the full rate in time, since the load machines were saturated.** One run of `two-terabytes.json` on `cf13d7b7`, with no violation and no failed write.
All 200 million keys were counted, and 1% of the filled ones were read back. The values compress to 0.93 TB, or 13 GB on each node.

There were 216 storage machines of 2 vCPUs, and 38 load machines of 4 with 400 direct clients. Traffic passes through a tunnel in user space. Shares are of the median storage machine.

| phase | time | limit | half; 90%; last load machine | computing; sending; disk; stolen | the machines wait for | why the last were last |
|---|---|---|---|---|---|---|
| Fill, at 7.8 GB/s into the replicas | 638 s | 105 s, at the 125 MB/s that a node took in the rehearsal | 369; 465; 638 s | 16; 50; 1; 12% | The load machines, with 12% idle. Their tunnels take 1.7 of 4 vCPUs | The hosts stole up to 41% of them |
| Seconds 5 to 29, no fault | 144,000 of 150,000 writes/s. Visible p50 / p99: 1.3 / 90 s | All, at 12.5 ms | All behind | 13; 48; 1; 6% | The same. A plain round trip had a p99 of 958 ms, and a save within a node 32 ms | Two of the three slowest load machines of the fill had saves of over 2 minutes. Some view was never current |
| A node dies at second 30 and leaves, and a new one joins | Healthy after 165 to 175 s | About 15 s: eight neighbors' copies at that rate | | | Copies, and disk space: three receivers had to wait until they had dropped other ranges | A join and a leave shift the arcs of 15 nodes |
| Its neighbor is killed at second 50, and started at 55 | Ready at second 67 | 1 s to open 13 GB | | | One range, which had lost both, saved nothing until then | |

The rehearsal had the same data and writes for each node, on 9 nodes with 17 clients. Its visible p99 was 23 ms, and 49 ms during the copies. The ranges that had lost two voters waited for 8 s, of which the neighbor was down for 5. It was healthy after 85 to 95 s.

## What it showed

- **Every view moved in the first second:** 100,000 changes of source for 86,400 streams, although the clients' own links were the cause. The backoff then held them at about 3,000 a second.
- `status` once reported that a node "lags by 13m3s", which was its uptime, while it was gaining a range. That was not traced.
- Up to four nodes at once were held as slow. The nodes that stayed healthy had a lag of under 0.1 s at the 90th percentile.
- Three times as many load machines would have tested the latency. The run took 217 core-hours.
