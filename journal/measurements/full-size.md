# Helmsgate's size, and 1,000 machines

[many-machines.md](many-machines.md) describes the machines. Each figure is from one run.

## 200 million keys

`scale/full-size.json` at commit `bb8893b`, set up like [the first run](#the-first-run) and with the same added counters. A node held 10.0 million keys, 4.5 GB of live data and 10 GB of files,
and used 1.7 GB of memory (the largest 1.9), of which 1.2 GB was its index. The clock error was up to 65 ms; the healthy p99 within one process was 55 ms, beside 61 overall.

None of 106 million writes failed, and the run had no violation. The replicas were identical 0.6 s after the last write, and `verify` found every stored value intact.
It counted exactly the expected 200,000,000 keys. The load processes read back every key that the run could change, and 1% of the others.
While four ranges had no quorum, their cold reads and new watches timed out: the run had 6,397 and 722 such errors.

| seconds | event | visible p50, ms | p99 of the median and the worst second, ms | highest lag |
|---|---|---|---|---|
| 4 to 24 | 150,000 writes/s | 19 | 52, 68 | 0.2 s |
| 24 to 46 | The market burst: 170,000 writes/s | 22 | 57, 67 | 0.3 s |
| 46 to 52 | One node is paused, for 600 s | 22 | 52, 60; 76 for its keys | 0.2 s |
| 52 to 124 | The burst goes on | 23 | 62, 250 | 0.5 s |
| 124 to 172 | It has ended | 21 | 68, 247 | 0.6 s |
| 172 to 183 | A machine is destroyed | 20 | 54, 87; 128 for its keys | 0.3 s |
| 183 to 197 | `leave`; six ranges are being copied | 21 | 67, 106 | 0.4 s |
| 197 to 218 | A source is killed, and started 9 s later | 20 | 7,995, 17,433 | 19 s |
| 218 to 266 | The copies end, 81 s after `leave` | 20 | 71, 324 | 0.7 s |
| 266 to 646 | Only the paused node is missing | 20 | 56, 352 | 0.7 s |
| 646 to 658 | It returns, and votes in its three ranges after 3, 8 and 10 s | 19 | 57, 65; 108 for its keys | 0.3 s |
| 658 to 694 | Healthy | 20 | 55, 64 | 0.2 s |

From 114 to 127 s the p99 of many nodes' keys was over 200 ms at once. We did not find why.

| sent by the median node, healthy | KB/s | messages/s |
|---|---|---|
| Pulls and their replies | 97; the highest 120 | 835 |
| Fetches and their replies | 13 | 1 |
| Proposals and votes | 9,015 | 2,120 |
| Deliveries and heartbeats to views | 8,971 | 11,390 |
| All | 18,880 | 18,170, in 16,560 socket writes |

| | first run | this run | what remains |
|---|---|---|---|
| The paused node votes after | 90 s | 10 s | It copied 350 MB, dropped 20,000 purged keys, and compared 2% of its keys [by page](../decisions/catch-up.md#recent-keys) |
| The handoff | 10 minutes | 81 s | The pacer held each receiver at 10 to 20 MB/s, since the sources' loops were nearly full. One range needed 20 s for its last rounds and its promotion |
| No quorum | 26 s | 15 s | 9 s were the fault, and 4.3 s the start. The waiting writes took 4 s more |
| Identical after the last write | 54 s | 0.6 s | The paused node was back by then |
| The load of the keys | 449 s | 496 s, with 12 load machines instead of 60 | The processes took from 204 to 496 s for equal shares, with a median of 293. We did not find why they differ |

Every round of a transfer still plans by a scan of the source's whole index, one step in each cycle of its loop. That probably explains the slow last rounds. Planning a short round from the retained log was not built.

### The rehearsal

Nine storage machines with 10 million keys each ran the same steps at `f3e7625`, with a pause of 150 s. The node voted after 6 s, the handoff took 54 s, and the keys were loaded in 212 s.
It cost a twentieth of the full run. But a slot held 457 keys instead of 3,050, which hides the cost of scanning one. A local build that used only every 32nd slot showed that instead.
This kernel has no netem, so the tunnels' delay was not emulated on one machine.

The first run's stall did not come back, on one machine or on these. With 18,000 creates in flight for each node, as many as then, eight nodes saved 4.5 million keys in 41 s
and refused 0.5% of the writes. So its cause stays unconfirmed, and nothing was changed for it.

### The first run

`scale/full-size.json` at commit `2ebffca`, with counters for each message kind added: 60 storage and 60 load machines, 400 clients, TLS, `--memory-bytes 4GiB --replace-after 15m`.
The active keys have Helmsgate's values, and the 198.7 million others 420 incompressible bytes on average. A node held 10.0 million keys, 4.5 GB of live data and 11 GB of files,
and used 1.9 GB of memory (the largest 2.2), of which 1.2 GB was its index. The clock error was up to 58 ms; the p99 within one process was 119 ms, beside 122 overall.

None of 106 million writes failed, and no read was wrong. The final read of all keys found nothing lost or revived. The replicas were not compared, because the run had one
violation: the cluster was healthy 54 s after the last write, where the promise is 30 s.

| seconds | event | visible p50, ms | p99 of the median and the worst second, ms | highest lag |
|---|---|---|---|---|
| 4 to 24 | 150,000 writes/s | 30 | 102, 139 | 0.7 s |
| 24 to 44 | The market burst: 170,000 writes/s | 37 | 126, 160 | 0.6 s |
| 44 to 47 | One node is paused, for 600 s | 39 | 179, 192; 861 for its keys | 1.7 s |
| 124 to 170 | The burst has ended | 29 | 100, 185 | 0.7 s |
| 170 to 180 | A machine is destroyed | 29 | 122, 191; 724 for the slowest node's keys | 1.1 s |
| 181 to 222 | `leave`; six ranges are being copied | 33 | 127, 377 | 2.8 s |
| 222 to 260 | Their source is killed, and started 9 s later. Four ranges have no quorum for 26 s | 34 | 3,973, 21,365 | 26 s |
| 260 to 644 | The copies go on | 31 | 237, 9,306 | 6.9 s |
| 644 to 694 | The paused node has returned | 28 | 143, 301 | 2.5 s |

From 257 to 330 s a compiler that we started by mistake took the cores of one of the two voters of a range. That machine also lost a core to its host throughout, and it causes the worst seconds of that row.

| sent by the median node, healthy | KB/s | messages/s |
|---|---|---|
| Pulls and their replies | 365; the highest 486 | 670 |
| Fetches and their replies | 57 | 7 |
| Proposals and votes | 9,015 | 1,378 |
| Replies to writers | 31 | 2,567 |
| Deliveries and heartbeats to views | 9,084 | 13,556 |
| All, in TCP packets | 20,517 | 18,504 |

#### What it found

| finding | cause | state |
|---|---|---|
| At `64074c6`, a saturating load of new keys raised the lag of 11 of 18 nodes without bound, and their cursors left the retained log | Pulls waited for fetches ([lag.md](../decisions/lag.md)) | Fixed before this run: about 1 s at 23,000 keys/s for each node |
| The handoff of 4.4 GB took 10 minutes, and ended only after the load. A node that had been away for 13 s was a learner for minutes. The slow machine's lag reached 7 minutes | Each link carried 2.6 to 5 MB/s of bulk data | [Changed](../decisions/lag.md#jitter-within-a-burst) |
| The paused node voted 90 s after its return, and 40 s after the last write | Its transfers of 0.45 GB took 30 s. But 39,000 purged keys touch every slot, so the resync compared all 10 million keys, one page for each round trip: 70 pages/s under writes, 500 without. One range's promotion also restarted the others' comparisons | [Changed](../decisions/catch-up.md#recent-keys) |
| The search for tombstones took a tenth of the loop | It scanned whole slots | Replaced by a queue of candidates in `42f7a9b` |
| A first attempt, with 960,000 creates in flight, stalled. On a range with three saturated voters an origin completed 624,000 prepares, saved 343,000 writes and refused 248,000 | Probably hedged prepares that preempt their own writer | The load now has 123,000 in flight, with under 1% refused. It took 449 s |
| In that load, pulls carried 2.9 MB/s beside 4.4 MB/s of proposals | A promise belongs to no proposal run, so every new key is listed | Fixed in `375a57f` |

The final read of 200 million keys took 6 minutes, at about 10,000 disk reads a second on each node. We stopped the slow machine halfway through it.

## 1,000 machines

**The run failed before any load.** [thousand-machines.md](../decisions/thousand-machines.md) has the causes, and the next run. Commit `a54adda` ran on 914 machines with 1 vCPU each, beside 50 for later joins and 36 for the load. At this size a tunnel's
first packet to a peer can take seconds, and one machine was cut off from about half of the others.

| attempt | outcome | cause |
|---|---|---|
| `init` with all 914 | No cluster after 180 s, and again after 14 s | A node must hear from all others within 2 s in one attempt. After each 700 ms the command went to one more node, and each of those dialed all 914 |
| `init` with 100, while the other 814 joined at once | The ring had 914 nodes within 50 s, at version 11. Then no leader answered, and in the next minute no join address did either. The one whose log we kept was at its limit of 10,000 connections | Why the leader was lost is unknown. Without one, every node opened a connection to each join address and controller replica twice a second: 1,800 a second for each, by the code |

`init` now goes only to the lowest address, which has not run at this size; its limit of 2 s remains.

The second is a trap for any large cluster that loses its leader, since that load can keep the replicas from electing another. Now about 64 nodes ask for addresses at a time, besides the replicas and the nodes that have moved.
`TestNodesWithoutALeaderDoNotFloodTheReplicas` counted 502 connections a second with 256 simulated nodes before, and allows 192. The search for a leader still opens one connection a second from each node,
spread over about ten addresses. Whether that suffices on real machines is unknown.

We had rehearsed on 13 local nodes, and with 1,000 nodes only on 100 machines ([scale-runs.md](scale-runs.md)). Next time, form the cluster from 100 nodes and add 100 at a time.
