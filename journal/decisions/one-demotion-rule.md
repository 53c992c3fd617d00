# One rule for slow nodes, and cheaper ring versions

## Problem

At 240 nodes on machines that lost up to 75% of their CPU time, the ring changed 7 times a second, and new rings took 21% of a load process's CPU. [Two rules](../bugs/controller/slow-nodes-flap.md) demoted nodes, and load selected the one without a backoff.
[Architecture](../../docs/architecture.md#slow-nodes) states the present rule. [The earlier decision](lagging-voters.md) still explains how a slow node is told from an equal one.

## The hold

A silent node must still lose its votes after 3 s, since it may be dead. So the backoff is in its return: it gets the state of a node that lags, which already had spares, a hold, and a way back for a range without a quorum.

| option | why not |
|---|---|
| Hold after every outage | One reboot or pause would start a copy of all its ranges. A new log epoch shows a restart, and a first pause is free |
| Double the hold at every outage | A third pause would leave the cluster unhealthy for over 30 s, which the simulator requires of any run. An outage counts half, and after a hold only if it ends within 21 s of it. So that takes a fourth, and two such recurrences |
| Keep a slow voter until its spare has caught up | A removal needs the two that remain to pull each other. If the slow one is among them after a neighbor's death, that never ends. A node that is held only for outages [does vote meanwhile](../bugs/controller/held-node-leaves-two-voters.md) |
| No limit on held nodes | Their load goes to the others, which then lag in turn. A fifth is a guess that was not varied |
| Keep a held node marked as down between its pauses | Being down also starts its replacement. So it still costs two versions for each pause, which change no range |

A leader of 0.5 dereferences nil if two members are held, so the limit is one until the format version is 6.

**What remains:** a range with two slow voters demotes neither, and runs at the speed of the faster one.

## Ring versions

| change | gain by itself |
|---|---|
| The hold | Simulated, one of 6 nodes silent for 6 s of every 10: 2 demotions and 21 versions in a minute, against 6 and about 50 |
| Spacing of versions that are not urgent | Simulated, 20 of 240 nodes fail within 5 s: at most 8 versions in 10 s. The limit was 41 a second |
| Nodes without a changed range announce after 12 s instead of 0.24 | Computed for 240 nodes: a client that is connected to all gets 20 such messages a second instead of 1,000 |
| A client keeps the backoffs, routes and circuit breakers of unchanged ranges, and redials only a node whose entry has changed | Not measured alone |

The encoding was not the cost: an announcement has only the version, and one node then sends the delta. A client still copies and validates the whole ring for each version.

**Real processes:** 48 nodes and 300 clients load 3 million keys on 16 CPUs, while 8 nodes of one rack pause for 4 to 6 s at a time. One run of each, with the first three changes, beside other work:

| | before | after |
|---|---|---|
| Versions a second, from the 20th second on | 6.2 | 1.9 |
| Oldest write from then on, highest sample | 7.4 s | 4.2 s |
| Client CPU for a write | 72 µs | 54 µs |
| Time for the load | 45 s | 45 s |

Of 182 overload seeds from 73000000, two save under 75% of capacity, as [before](lagging-voters.md#a-link-that-nearly-suffices), and none demotes a healthy node.

## A slow node, and then its neighbor's death

The stress test's slowest write after the kill was 0.1 to 0.2 s in three runs on the busy machine, and under 0.1 s on 8 CPUs of its own, with a slow link or CPU. Before the new test for headroom, two of three runs gave 30 s, at a higher load average.

`peak-slow-*-then-neighbor` in a tmpfs, on 16 CPUs. The figure is the worst second in ms, of single runs:

| | before | after |
|---|---|---|
| A fifth of the data, load factor 1: disk; link; CPU | 64; 63; 146 | 57; 62; 43 |
| All data, load factor 3: disk | 16,384 | **5,964 and 14,484.** All three runs were near or past saturation, with a p50 of 56 to 1,311 ms |

**The last stays open,** and was not traced. From the code: the spares' paced copies have not ended at the kill. The held node may join only once the neighbor counts as down, after 3.3 s, and a range that so got three voters dropped its spare. It now keeps the spare, and these runs were not repeated.
