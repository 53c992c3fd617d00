# The opens of a mass restart

## Problem

A restart of all clients was the worst phase of [the runs on many machines](../measurements/where-the-time-goes.md), and most of it went into the opens of writers. Two costs of an open grow with the ring:

- **It listed its outbox** at all three voters of every range, beside its fence at every node: 960 requests with 240 nodes, and 96 million for 100,000 names. Almost every outbox is empty.
  Each listing also started a [round of open promises](open-promises.md), which settles the slow first writes of *every* name. After a restart all writes are first writes. Nodes then began up to 1,200 recoveries a second, and refused ten times as many writes as before.
- **It waited up to 1 s for every node** that was not suspected, although a quorum of each range suffices. A large cluster always has a slow node, and a client opens its writers in turn.

## Options

| option | verdict |
|---|---|
| The controller records which names have sent a message | Not built. The first send would wait for a commit, and a restored or evicted name has no record |
| A marker key for each name that sends | Not built. It is never deleted, and the first commit of each epoch would wait for it |
| One listing for all ranges of a node | Not built: it only halves the requests |
| A scan of the keys under the outbox's prefix, instead of a set of its open promises | Rejected. Tombstones stay there for an hour, so a game that sends messages would gain nothing |
| **The fence's reply names the ranges in which that listing would be empty** | Chosen. It is the listing's own code and condition, so it needs no new argument. Any other range, and a name with adoptions, is listed as before |
| **A listing of an outbox waits only if a key under that prefix has an open promise** | Chosen with it. The index keeps those in a second set |
| No wait for a node beyond the quorums | Not tried. In a healthy cluster, that wait lets every node refuse the predecessor at once |
| **100 ms for such nodes** | Chosen |

Under many messages a second, more ranges have an open promise of some outbox, and fall back to a listing. That was not measured.

## What each gained

The outbox by itself, on 14 CPUs of a busy machine, with 48 nodes, 6 relays, 1,500 clients and 15,000 names, in three alternating runs:

| | before | after |
|---|---|---|
| The first opens, s | 12.9, 8.4, 10.7 | 11.1, 5.5, 5.2 |
| A restart, until the views are loaded, s | 17.6, 13.1, 11.8 | 16.5, 9.4, 8.0 |
| Messages that one relay forwarded until the restart, thousands | 1,144, 1,258, 1,060 | 330, 308, 339 |

The wait, **simulated**: beside a node that answers after 900 ms, an open took 902 ms, and now takes under 250.

Both changes, on 60 storage and 42 load machines, with 2,500 clients, 25,000 names and 125,000 writes/s. One run each, on the same machines:

| half; 90%; last machine, s | before | after |
|---|---|---|
| The first opens, without load | 3.4; 3.5; 3.7 | 3.3; 3.6; 3.7 |
| Restart: opened | 12.1; 12.6; 14.4 | 8.8; 9.2; 9.5 |
| Restart: views loaded | 14.1; 14.3; 16.9 | 10.5; 10.9; 11.0 |
| Visible p99 of the 24 s from the restart, ms | 1,933 | 242 |

I had expected more, from a first local run that went from 20.5 to 7.4 s. There the clients' process was the limit, and on separate machines the leader is.

## The leader's work for a name

The leader was saturated for 6 s of that restart, which is about 240 µs for each name. A name takes a close, a refused open that learns its epoch, an open and a confirmation, and a leased one a second close that waits for its fence.
Each was a JSON command, and all but one a Raft entry, whose proposal and application also visited every member. Its profile was flat, so these changed together, in format 6:

- The opens, confirmations and closes that arrive during a commit share the next entry, in a binary encoding. A full batch of 512 does not wait, up to 8 at once.
- A node forwards those commands in a binary encoding.
- The recent opens have an index. Each open used to search all 4,096 three times.
- The leader lists the pending fences once for all nodes with the same progress, sends 2,048 in a batch, and confirms a backlog without a pause.
- A repeated close adds no entry, and the second close of a leased name follows the answer to the first.
- The table of names has a hash map beside its tree.

With 9 nodes and 2,000 clients on 16 CPUs of a busy machine, 50,000 names have leases of 2 s. All are closed at once, and each client then opens its 25 in turn. Both builds have the [batched renewals](lease-renewals.md). Two alternating runs of each:

| | before | after |
|---|---|---|
| The first opens, s | 14.7, 12.4 | 8.2, 7.5 |
| The leader process's CPU for each, µs | 224, 203 | 88, 98 |
| The closes and opens, s | 42.2, 42.2 | 13.7, 13.4 |
| The leader process's CPU for each, µs | 414, 415 | 187, 172 |
| Elections | 2, 2 | 0, 0 |
| Leases that lapsed | 130, 301 | 0, 0 |

The first four changes alone gave 86 and 203 µs in one run. The last two did not measurably lower the time of 100,000 names: 27.7 s before the hash map and the refusal of a close that is already queued, and 29.1 s with them.

## The fences of an open

Each open sent its own fence to every node, which is 24 million requests at the target. Each node then passed that one name to its neighbors.

| option | verdict |
|---|---|
| No fence for a new or closed name | Not built. The fence's reply shows that the outbox is empty, so the controller would have to record that. It does nothing for a restart after a crash |
| One message for a client's concurrent opens | Not built. It gains at most the names of one client, and nothing if it opens them in turn |
| **The leader sends the fences of all opens, in rounds** | Chosen, for rings of over 8 nodes. Nothing new is stored, and the argument is the old one: the same fence is durable at the same quorums before the same check of the outbox. Any other result makes the client fence every node itself |
| The client's fences to 8 nodes go beside the round | Failed: it saved under a fifth of the nodes' CPU. Those fences came first, and so spread between neighbors one name at a time |
| **They follow the round** | Chosen |

With 48 nodes on 16 CPUs of a busy machine and data in a tmpfs, 200 direct clients connect and open 25 names each in turn, close, and do so again. Two alternating runs:

| | before | after |
|---|---|---|
| The first opens, s | 2.3, 4.5 | 1.7, 1.5 |
| CPU of all nodes for them, s | 17.4, 17.3 | 9.4, 9.2 |
| The closes, s | 0.4, 0.3 | 0.5, 0.6 |
| The second opens, s | 2.0, 1.8 | 1.6, 1.7 |
| CPU of all nodes for them, s | 16.9, 14.0 | 9.8, 9.9 |

**Simulated,** 180 opens on 32 nodes send 1,440 fences of their own instead of 5,760, and fewer than 1,440 messages of rounds. The target would have 800,000 fences, and about 5,000 messages of rounds a second. That size was not run.

The costs, in a ring of over 8 nodes:

- An open takes one more command at the leader, and waits up to 0.2 ms times the node count for its round.
- A new name waits up to 2 s instead of 1 s while a range has no quorum.
- An idle writer is at first known to 4 to 8 nodes instead of all, and to a further random one each second. A command that reaches none of them within its wait counts a writer without a lease as crashed.

## What stands in the way

100,000 names took 12 s to open there, and 29 to 31 s to close and open, against a goal of 10. The leader's loop is still the limit, with a flat profile of cache misses: applying entries 35%, commands 13%, system calls 14%, decoding 10% and renewals 6%.

Each close still sends every connected node a message, which needs no reply and no write. Without it, a command could find a closed writer live until its connections end.
Every node also stores two fences for each name that restarts, in batches.
