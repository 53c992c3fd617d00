# 200,000 writer names and their watchers

## Problem

The manual's takeover loop in 400 zones, over 5,000 closed names, caused 11 elections in 40 s and failed 97 writes. With 30,000 names, 8 zones got their list.
The leader built, sorted and encoded the whole list for each watcher, on the loop that also serves data and Raft. A cursor was valid under one leader, so the next got all of it again.
The table held 60,000 names, the target is 100,000 with room for churn, and crashed writers without a lease filled it for good.

## Watches

| option | verdict |
|---|---|
| Build one list for each prefix, and share it | The leader still sends clients times names: an estimated 20 GB for 10,000 clients and 100,000 names |
| Cursors by Raft index, with versions that a replica derives | After a snapshot the versions differ between replicas, so a cursor inside a list is valid on one node only |
| Report evictions to the mirrors | Needs tombstones with their own limit. A mirror instead loads again once it has a quarter more names than the leader |
| **A replicated number for each change, pages, and a mirror on each node** | Chosen |

The log keeps only each name's last change, so the first list and the later changes are one read, and a cursor never expires. Only the last page of a first list needs a commit, which a node shares among its watchers.
A node answers in steps of about 1 ms, in a tenth of its time, and drops requests that have expired. A client keeps to one node, since each that it asks loads a mirror. Pages are binary, because the JSON of 12 million events would occupy the clients for seconds.

## The table

| cost that grew with the names | change |
|---|---|
| Eviction sorted all names and dropped half | An ordered set, and one eviction for each open |
| Each check of leases, 20 times a second, visited all | Deadlines in a B-tree |
| A new leader visited all at once | One page at a time |
| A follower's snapshot was encoded and decoded on the loop | Both run beside it. The entries are a gob, and a metadata value may have 16 MiB |
| A neighbor's connection searched the metadata once for each name | One scan |
| Each step of [forgetting](writer-names.md#at-the-limit) sent every open name to every node | It sends the 4,096 dropped names. The link has carried the others already |

## Crashed writers without a lease

| option | verdict |
|---|---|
| A long default lease | It fences a paused process even if the table is empty |
| Ask the nodes which writers are connected | A cut link to one node would look like a crash |
| **Renew once a minute, and close silent writers only from 90% of the limit** | Chosen. It costs 1,700 commands a second for 100,000 names, by calculation |

Lease time also stops while fewer than half of the members report to the leader. Slow lookups had kept four of five nodes from a new leader, which then fenced live zones.

## Measurements

Three processes on a shared machine of 32 cores with a load average of 30 to 150, one run each. So the latencies are upper bounds, and noisy.

| run | result |
|---|---|
| 400 zones watch 30,000 closed names | 400 lists, no failed write, no further election, lag up to 0.3 s, or 0.9 s with everything on 4 cores (0.2 s if the names have another prefix) |
| The same, while nodes gave lists half of their time and each client sorted its list | One run passed with a lag of 1.3 s. In the next, 83 leases lapsed, probably because the one process of all 400 clients was saturated |
| 100 clients open 200,000 names | 57 to 132 s. A node has 410 to 490 MB, and 200 MB after a restart |
| 10 clients list them at once | 2.5 s |
| The leader is killed and restarted, and a replica's disk is wiped | Healthy 2 to 3 s after each start. A lease of 2 s survives |
| Names are opened and closed while the nodes forget | Slowest put 8.2 s and two elections before the change of forgetting, and 0.25 s and none after it |

**Still linear in the names:** each open writer repeats its fence once a second, which took about 40% of a core on each of the three nodes. An instrumented build measured these stalls of the event loop, in CPU time,
with 200,000 open and 200,000 ended names:

| stall | time | when |
|---|---|---|
| The leader scans its node's table to forget names | 200 to 310 ms | Every 4,096 new names, once the nodes hold 12 MiB |
| A compaction copies the controller's table | 85 to 145 ms | Every 4 MiB of entries, on each replica |
| A checkpoint encodes the node's metadata | 75 to 170 ms | Every checkpoint |
| An empty or restarted node takes the fences | up to 300 ms | At its start |

The first three [are fixed](../bugs/controller/many-names-stall-the-loop.md).
