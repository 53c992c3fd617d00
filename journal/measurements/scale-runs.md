# Runs on 60 to 1,000 nodes

These are the runs behind [scale.md](../decisions/scale.md), before the data path was rebuilt.

ringkv on separate machines. Figures are **measured** unless marked, in one run each. No run found a wrong answer or a lost write.
The throughput goals are met at 60 nodes. The latency and lag goals are missed on this network, also without a fault.

![Saved writes and idle CPU against the number of nodes](scale.svg)

## Hardware and method

Storage nodes ran on virtual machines with 4 vCPUs of AMD EPYC, 16 GiB of memory and 24 GB of free disk. The load ran on up to 60
others with 4 to 8 vCPUs. Machines differ in speed by up to a factor of 2, and some lost 20 to 40% of their CPU time to the host.

All traffic goes through user-space tunnels, which use over a core of each machine under load. An idle round trip takes 2 to 4 ms. **Under load,
a request to the first load machine took 14 to 45 ms at p50, and about 90 ms at p99.** A write needs two round trips to reach a view, so the latencies here mostly describe the tunnels.

The load is [`ringkv-bench load`](../../bench/README.md#many-machines) with the files in `bench/workloads/scale`, without TLS. Server figures come from
`/metrics` and `/proc`. The clock error of a latency between machines is at most 15 ms, and 51 ms in the ten-minute run; "same process" latencies have none.

The code is commit `7bcdd2c`, about `f606daa` at 1,000 nodes, and `86fbf3b` in three of the five handoffs. The table of idle costs, and the runs without subscribers or at 49,500 writes/s, precede `0adf286`.

## 60 storage nodes, 400 application nodes

`steady.json --data-share 0.001`: 150,000 writes/s of 3.2 KB on average, 1 million deliveries/s, 6 racks. A node holds 75,000 keys and
360 MB, and nearly all of them are active.

| | goal | 2 Hz tick, 690 s, with the pause below | 20 Hz tick, 20 s |
|---|---|---|---|
| Saved writes/s | 150,000 | 149,995 | 149,766 |
| Local reads/s | 2 and 16 million | 2.0 million | 19.6 million |
| Visible p50 | | 24 ms; same process 20 | 25 ms; same process 22 |
| Visible p99 | 10 ms + 2 round trips | 111 ms; same process 90 | 151 ms; same process 94 |
| Highest lag | 1 s | 3.7 s; over 1 s in 31 of the seconds | 0.6 s |

The median node used 0.65 cores and 460 MB, sent 21 MB/s in 21,000 messages/s, received 14 MB/s, and wrote 24 MB/s to its disk. Nodes sent each other 1.15 bytes for each
logical byte (goal: 2.2). Values travel compressed.

### A pause of ten minutes

One node was paused for 600 s, with default settings. None of the 103 million writes failed, and no promise was broken.

| event | copied | time | highest visible p99 of a second |
|---|---|---|---|
| The pause begins | | | 277 ms |
| After 5 minutes, its neighbors take over its arc | 339 MB | about 4 s | 241 ms |
| It resumes, and takes its arc back | 298 MB of its 365 MB, and 47 MB of new writes | 10 s until healthy | 285 ms |

### Other faults

One run of 150 s at the same load, with `--replace-after 12s`. Each figure is the worst second of the fault. "Slowest node" is the visible p99 over the keys of the worst
storage node, where the goal is 250 ms. No write failed.

| fault | visible p99, all keys | slowest node | highest lag |
|---|---|---|---|
| None, 38 s | 227 ms; median second 86 | 431 ms; median second 152 | 0.6 s |
| Power loss of one node, 8 s | 185 ms | 256 ms | 0.6 s |
| Pause of one node, 8 s | 246 ms | 431 ms | 1.2 s |
| One disk at 50 operations/s, 8 s | 144 ms | 362 ms | 0.6 s |
| A rack of 10 cut off, 6 s | 310 ms | 512 ms | 0.9 s |
| Power loss of all 60, restarted after 3 s | 8.2 s | 9.7 s | 10 s |
| A machine destroyed, and its neighbor 13 s later, during the handoff | 3.6 s | 5.8 s | 6.4 s |

On noisier machines, an earlier run had 1,024 ms for the slow disk and 861 ms for the rack, beside 609 ms with no fault.

After the loss of all nodes, saves resumed within 1 s of the restart. The ranges that the two destroyed machines shared had no quorum for about 5 s. The cluster
was healthy 20 s after the second loss.

## Write capacity

With all subscribers, `steady.json --load-factor 2` offers 300,000 writes/s. For 20 s, 60 nodes saved 296,000/s and delivered 1.8 million changes/s, with no failed write.
That is past the limit: visible p50 was 84 ms, p99 1.7 s, and lag reached 8 s. No node used more than 0.87 cores, and the round trip doubled, so the limit is probably the tunnels.

`writes-only.json` has no subscribers. It ran for 12 s:

| offered for each node | 6 nodes | 60 nodes | ratio (goal: 8) |
|---|---|---|---|
| 5,000/s | 29,970/s, save p99 46 ms | 299,581/s, save p99 68 ms | 10.0 |
| 12,500/s | 74,675/s, save p99 176 ms | about 620,000/s, overloaded | about 8 |

The 620,000 is from the nodes' counters, includes hedged duplicates, and was not checked. At 12,500/s a node uses 0.94 cores, so the likely limit is
its one event loop; on 60 nodes the disks were also busy all the time.

## Cost of a node

Idle, with no client, over 10 s. A machine ran 1, 1, 4 and 10 nodes.

| nodes | 6 | 60 | 200 | 1,000 |
|---|---|---|---|---|
| `ringkv init` | 0.2 s | 0.4 s | 0.7 s | 2.9 s |
| Median node: connections | 7 | 5 | 5 | 5 |
| CPU, % of a core | 0.77 | 0.74 | 0.58 | 0.86 |
| Sent, KB/s | 2.1 | 1.7 | 1.7 | 1.7 |
| Memory, MB | 20 | 20 | 21 | 26 |
| Controller's leader: connections | 17 | 71 | 211 | 1,011 |
| CPU, % of a core | 0.84 | 1.04 | 1.28 | 4.25 |
| Received, KB/s | 4 | 10 | 25 | 113 |
| Shares copied for a leave, a join (**simulated**) | 0.84, 0.87 | 1.06, 0.85 | | 1.10, 0.85 |

A ring change goes at once to the nodes that it concerns, and to the others with their next heartbeat, which is due each second. From the start of a `maintenance`
command until every node's `/metrics` showed a new ring took 0.1 s with 6 nodes, 0.5 to 0.8 s with 60 and 1.3 to 1.7 s with 200 (3 times each, on one busy machine, polling included).

Two costs do grow. A client with a writer connects to every node, and one with a large working set hears from a third of them. While the ring changes, each node also
stores all of it about once a second.

## 1,000 storage nodes

`thousand-nodes.json --load-factor 0.2`: 10 nodes on each of 100 machines, in 10 racks, with `--replace-after 8s`. 80 application nodes write and have full
working sets. 2,000 views watch one key that changes 4 times a second.

The cluster saved 30,000 writes/s through all of the faults below. No write failed, no promise was broken, the controller kept its leader, and it never reported a range without a quorum.
The hot key's visible p99 over the whole run was 503 ms.

| in this order | highest visible p99 of a second | highest lag | from replacement or join until all ranges have 3 voters |
|---|---|---|---|
| No fault, 24 s | 189 ms; p50 10 ms | 0.6 s | |
| 5 machines destroyed, 13 s apart | 289 ms | 0.8 s | 2 to 4 s for each |
| A rack of 100 nodes cut off for good | 468 ms | 2.1 s | |
| That rack replaced | 1.3 s | 3.2 s | 7 s |
| 50 nodes added at once | 267 ms | 1.0 s | 6 s |

At 49,500 writes/s offered, such a cluster saved 48,300, with stalls of seconds. The design limit is 2.5 million. The bound here is packets: ten nodes share one
tunnel, a node with 50 writes/s batches nothing, and storage machines were over 70% busy.

## Large nodes and handoff

3 nodes hold one range. Under writes, one of them returns with an empty disk and copies the whole range. At 40% of the copy its source is killed and restarted.
`handoff-large-values.json` has 10 KB values and 1,300 writes/s; `handoff.json` has 300-byte values and 2,500 writes/s.

| range | 4.5 GB | 18 GB, two runs | 2.5 million keys | 10 million keys |
|---|---|---|---|---|
| Time until it votes | 94 s | 357 s, 504 s | 72 s | 394 s |
| For each GB, or million keys | 21 s | 20 s, 28 s | 29 s | 39 s |
| Visible p99 of the median second, before and during | 20, 16 ms | 14, 12 ms and 15, 17 ms | 11, 11 ms | not recorded |
| Visible p99 while the source restarts, with no quorum | 1.6 s | 2.1 s, 2.7 s | 2.5 s | not recorded |
| Peak memory of the receiver | 0.46 GB | 0.68, 0.69 GB | 0.77 GB | 1.66 GB |
| Memory of the fuller source, before and at its peak | 0.58, 0.65 GB | 0.79, 0.92 GB | 0.89, 0.93 GB | 1.74, 1.75 GB |

Time is about linear, and memory follows the number of keys, not the bytes. Fetches ran at 25 to 90 MB/s, depending on the machines. A new source makes the receiver compare
its keys again, which took a quarter of the time with 10 million.

Both 18 GB copies outlasted the load by 2 to 3 minutes, so those runs report a convergence timeout. Their final reads were correct, and `verify --quick` found the replicas
identical. It did so with 10 million keys too; that run was stopped after 8 minutes of a full `verify`, before its final read.

**Extrapolated:** a 35 GB range of 10 KB values takes 12 to 16 minutes on this network, and about 1 GB of memory.

## Not run

- More than 18 GB on a node. The machines' disks hold no more.
- 60 nodes with data that exceeds their memory, or with the market burst.
- One node on each of 1,000 machines, or 6,667 full application nodes.
- A network with sub-millisecond round trips, or TLS.
- Repeated, alternating runs.
