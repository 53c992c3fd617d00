# A controller for 1,000 small machines

## Problem

On 914 machines with 1 vCPU, `init` never finished, and a join of 814 nodes left the controller without a leader ([full-size.md](../measurements/full-size.md#1000-machines)). No log showed why.

We reproduced both in the simulator (`controller/slow_machines_test.go`). A machine needs 5 ms for a connection, 150 µs for a message and 150 µs for each KiB, all in one queue.
A first dial takes up to 200 ms, and 3% take up to 3 s more. These costs are guesses, and harsher than the real machines turned out to be. With 1,000 nodes:

| **simulated** | before | after |
|---|---|---|
| `init` | No cluster after 2 minutes | 32 s |
| 900 nodes join 100 at once | 100 have a leader after 3 minutes | All are members after about 30 s, with no election |
| The leader loses power | 1 node has a leader after 70 s, in the fifth election | All after about 17 s, with one election and no other node demoted |

Real processes agreed. 280 nodes joined 20 on one busy machine, with the replicas and join addresses held to 5% of a core. Before, no leader answered any of six status commands in 55 s, and the ring
stood at version 11. After, a leader answered seven of eight, and the ring advanced. The leader still changed twice in the first 23 s.

## Causes

Every cause is work for all nodes at once, in the queue that also carries the Raft heartbeats.

- A new leader dialed every node at once, and again each second. That deposed it, and its successor did the same.
- It sent each joining node the whole ring at once, and a mass join makes every delta as large as the ring.
- Nodes that had queued at a busy leader were all redirected to its successor in the same instant. The burst moved from leader to leader and never spread out.
- A node without a leader made seven attempts in its first second, and then one a second, without jitter.

## Changes

Each row is the result without that one change, from one seed. Times under 10 s apart are within the spread between seeds.

| change | without it |
|---|---|
| **A window of 16 open requests** for announcements, large ring updates and the questions of `init`. The answers set the rate; a request counts for at most 0.5 s | All three tests fail; the join has 76 elections |
| A node names the leader to at most 16 others a second | The join takes 46 s, with 4 elections |
| The search backs off with jitter, to about 128 attempts a second in the whole cluster. A node without a ring assumes 1,024 nodes | The join takes 103 s, and `init` 40 s |
| Followers wait 1 s for each 256 nodes, up to `DemoteAfter`, before they campaign | The join takes 41 s, with 1 election |
| About 16 nodes without a leader ask for addresses, where 64 did | No clear difference |
| An update carries the ring if its deltas are larger | No difference. Kept as the bound on a message's size |

`init` now keeps its answers between attempts. They serve one attempt, so the token of the first survey is checked against a second, which starts once all nodes are known to run.
It still needs every node: one that does not answer may hold an existing cluster. It names up to eight that are missing. A node that cannot reach the leader cannot be a member in any case.

Paced announcements delay the last node. So until the leader has announced itself to all, it demotes no node that it has not heard, and no lease lapses. We missed the leases at first,
and our first test of them passed without the fix: a leader with a busy CPU extends them anyway. Slow links and an idle CPU showed the lapse.

The costs: a leader of 768 or more nodes that fails silently is replaced after 3 s, where it took 1 s. A node that waits for a cluster to form may join up to 8 s after `init`.

### What failed

| attempt | result |
|---|---|
| A window of 32, and the backoff | `init` passed, and a change of leader on some seeds. The join had 64 elections |
| Also a random first join address, a first retry after 1 s, and rings in place of larger deltas | 47 to 96 elections. We had blamed the searches; a Raft log showed the redirected burst |
| A longer timeout for a node that was named as the leader | No gain; removed |
| 48 copies for each node in place of 3 | 360 nodes joining 40 settle in 32 s, not 60. Not kept: the limit protects the sources of real data |

A tenfold growth is still slow: 900 joining 100 had not settled after 3 simulated minutes, because every node receives every step. It has not run on real machines with these changes.

## Runs

Storage machines have 1 vCPU and 4 GiB, and load machines 4 vCPUs. Traffic passes through user-space tunnels, which use about twice a node's own CPU time. Nodes are in 10 racks, with `--replace-after 8s`.
The load is `thousand-nodes.json --load-factor 0.2`, scaled to 250 nodes in the smaller run. Each figure is from one run, with a clock error of at most 11 ms.

| | 250 nodes, 6 load machines | 910 nodes, 40 load machines |
|---|---|---|
| Commit | `ce68328` | `556cb54` |
| `init` | 3.8 s, with the start of the nodes | About 8 s after the last node listened |
| A client opens a writer | 0.3 s | 1.1 s |
| Writes/s, and failed writes | 7,500, 0 | 30,000, 0 |
| Save p50 / p99 without a fault, ms | 5 / 19 | 6 / 32 |
| Visible p50 / p99 of players | 5 / 20 | 6 / 28 |
| The same of the key that 500 or 2,000 clients watch | 15 / 61 | 67 / 371 |
| Highest lag without a fault | 371 | 669 |
| The median node's CPU, and its machine's | 11%, 31% | 13%, 33% |
| The leader's | 12%, 37% | 12%, 57% |
| Violations | None | 1, below |

The hot key is probably bound by its three voters, each with 667 clients: the two busiest machines were at 97 and 99%.

| fault: the worst second's visible p99 and the highest lag, ms; time until healthy | 250 nodes | 910 nodes |
|---|---|---|
| Two machines destroyed | 234, 1,138; 12 s | 494, 862; 12 s each |
| A rack destroyed | 1,516, 2,246; 12 s | After the load; all 91 replaced 15 s after the first fell silent |
| Joins | 15 nodes: 70, 315; 4 s | 50 nodes started after the checks; not observed |
| The leader destroyed | 72, 359; 11 s | Not reached |

**The large run missed its schedule.** Its faults were ordered 30 s late, and destroying a machine took 26 to 42 s there, where it had taken 2 to 4 s among 271. So the rack fell silent 6 to 13 s after the last write.
`verify --quick` had passed 1.5 s after that write. The full `verify` then met a changing ring in all three of its attempts, and the benchmark reported `replica_mismatch`. The part of its output that
was kept names only outdated epochs. The final read of every key, after the rack's loss, found nothing lost or revived. Next time, stop the processes from a timer on each machine.

Starting 1,000 machines took 12 minutes and copying the programs 3 more, four fifths of the run's cost.

### Idle

Medians over 6 s, from `/proc`: % of a core, MB, and packets sent a second. The 60 nodes ran on some of the 250 machines.

| | 60 nodes | 250 nodes | 910 nodes |
|---|---|---|---|
| A node | 0.8, 34, 158 | 0.9, 39, 276 | 0.5, 34, 77 |
| The leader | 0.9, 41, 256 | 1.8, 50, 754 | 3.6, 75, 1,212 |
| A client with a writer and 2,000 watched keys | 1.0, 12, 134 | 3.0, 14, 549 | 13, 24, 2,730 |

The first two columns overstate a node's cost: they had 6 idle clients, and we scraped `/metrics` on every sampled node, which made it connect to all others.
A client's cost grows with the ring, because a third of the nodes send it five heartbeats a second. Rarer ones would add to a lag that is already 400 ms when idle.

### What the runs found

| finding | change |
|---|---|
| A node that is scraped probed up to 256 others, and kept the connections | Above 100 nodes it probes its own ranges and the next 16 |
| A view's monitor took 22% of a load process's CPU. Each deadline checked all routes, and each late route summed the delays of all sources | Below |
| `status` took 0.6 s at 910 nodes, and waited 0.75 s for their answers | It waits up to 1.5 s |
| `status` called a node "not replaced" in the second before its replacement | It says so only after `DemoteAfter` |
| During the rack's loss, 19 running nodes counted as down for about 1 s | None. Probably the rack's links were cut before its machines stopped, and the first report of a cut link cannot say which end is at fault. The log now says whether a node is impaired |

| CPU time of one client's monitor with 910 **simulated** nodes, 3 runs | 60 idle seconds | ten losses of a tenth of the nodes |
|---|---|---|
| Before | 1.0 to 1.2 s | 13.7 to 16.1 s |
| A deadline checks only the routes of late or suspected sources | 0.81 to 0.88 s | not run |
| Also one sum for each run | 0.16 to 0.22 s | 0.55 to 0.62 s |

False timeouts did not change: 488 to 574 in 8 seeds, against 503 to 593. The cost of a rack's loss may explain why all keys stalled for 2 s at 250 nodes, when the load machines
had little CPU to spare. Only the change to the probes has run on separate machines.
