# 10,000 clients, and 1,000 nodes

The target has 240 nodes, 10,000 clients and a million writes a second. A node's cost depends on its writes and on the number of clients, and a client's or relay's on its traffic and on the number of nodes. So two slices stand for it.

## Questions for separate machines

Written before the first such run.

1. **Does a node keep its p99 and its CPU at 4,200 writes/s with 10,000 clients,** a key that all of them watch, a mass restart and the loss of a rack, with and without relays? Where does it saturate?
   One machine with 32 vCPUs has left this open. On 14 of its CPUs, 10,000 clients of only 3 nodes took 112 s to start, and never reached their load: the clients alone needed more than their 8 CPUs.
   With 2,000 clients, the loss of a rack ended in a collapse of 10 s, but nodes and clients were short of CPU together, so that run cannot say whose fault it was.
   The smallest cluster with the target's connections and fan-out for a node is 12 storage machines in 3 racks, and about 160 cores for clients and relays.
2. **Do a relay and a client keep their cost with 1,000 nodes?** One machine comes first.

The first cluster never reached the load ([many-clients.md](../decisions/many-clients.md)), so question 1 stayed open for a second one, with the fixes. The simulator cannot answer it: its CPU serves neighbors and clients in one queue, and the real loop does not.
The second showed three more loops, which one machine cannot confirm as fixed, so a third cluster repeats it, with the relays on machines of their own.
That one also takes question 2. On one machine, 240 nodes and their load filled 14 CPUs, and 1,000 would need about 30 for the nodes alone.
A fourth, smaller one confirms the fix that question 2 led to.
It ran a stale binary, by my mistake, so a fifth repeated it. The five took 212 core-hours.

## Question 1

This is a twentieth of a cluster of 240 nodes with a million writes a second, but with all its 10,000 clients: 12 nodes in 3 racks, with TLS and 12,500 writers. Every client also watches one key, which has 5 writes a second at the target of 50,000.
Clients run on 34 machines with 8 vCPUs, each of which has 6 [relays](../../docs/relays.md). The workloads are `ten-thousand-clients*.json`. A figure is one run, clocks agree within 10 ms, and no run had a violation or a failed write.

| writes/s | visible p50 / p99, ms | p99 of a round trip, ms | cores of the nodes | of 204 relays |
|---|---|---|---|---|
| 25,000 | 26 / 87, and 22 / 86 | 34, and 22 | 8.3 | 39 |
| 37,500 | 31 / 84 | 29 | 9.0 | 42 |
| **50,000** | **40 / 354, and 34 / 177** | 29, and 20 | 9.5 | 44 |
| 75,000 | 52 / 163 | 25 | 9.9 | 47 |
| 80,000, of 100,000 offered | p99 of 9,000 | | 10.3 | 48 |
| 25,000, without relays | 81 / 301 | 176 | 11.5 | |
| 37,500, without relays | p99 of 20,000 | | | |

**So many clients need relays.** Without them, lower loads had a p99 of 900 ms. With them, a node keeps the target's 4,200 writes/s on 0.8 of a core and 425 MB, but these targets are **missed**:

| target | measured |
|---|---|
| p99 of 4 round trips' p99 | 9 to 12 times, at 50,000. The highest lag was 0.8 to 3 s |
| 10,000 writes/s for each busy core | At 75,000: 7,600 for the nodes, and 1,300 with the relays. Each relay has only a twentieth of its traffic here, so much of its cost is idle clients |
| A lag of 1 s when a rack is lost, with its relays | 5.7 s at 25,000. At 50,000 the other 8 nodes are overloaded: 27 s, until about 17 s after the rack returns |
| All clients restart under load, and are current in 10 s | 21 s at 25,000, and 36 s at 50,000 |

Those are the third cluster's figures. [Later runs](where-the-time-goes.md) have 60 and 240 nodes. No completed run had a violation or a failed write. Some watches and reads timed out in overloads.
The nodes' build also counted messages by type. Clocks were set against the coordinator's, with an error of at most 10 ms, and the p99 of deliveries within one process agrees with the whole.

| cluster | layout | result |
|---|---|---|
| 1, before the fixes | Direct, 100,000 writer names | Opens took 74 s and views 85 s more. It never reached the load |
| 1 | 200 relays, idle | Relays used 19 cores and clients 34, for 1.6 million segments a second: a client probes its relay every 40 ms |
| 2, first fixes | Relays on the clients' machines, any relay for a client | 100,000 names opened in 22 s. p50 / p99 of 95 / 922 ms at 25,000 writes/s, and 141 / 2,605 ms at 50,000, with many hints. A restart of all clients had not ended after 120 s |
| 2 | Direct | Collapsed at 25,000 writes/s: p99 of 19 s |
| 3 | Relays on 14 machines of their own | p99 of 9 s at 25,000. Their tunnels were probably saturated, at about 200,000 segments a second each. Not verified |
| 3, 12,500 names | 6 relays on each of the clients' 34 machines, over loopback | The published figures |
| 3 | Direct | 193 / 909 ms at 12,500, 214 / 885 at 19,000, 81 / 301 at 25,000. At 37,500 the p99 was 20 s. A node made about 40,000 socket writes a second |

The restart of 100,000 names was not repeated after its fix. Not run on a cluster: a restart of all nodes, and either fault without relays.

Open, by expected gain:

- After the loss of a rack at half the load, the median was back at 90 ms in 2 s, but over 1% of deliveries waited about 7 s. **Not traced there.** [A fault of that shape](../decisions/relay-rack-loss.md) was later fixed at a small size, but may not be its cause.
- In a restart of all clients, opens saturate the nodes: each writer lists its outbox at every node, and is fenced at every node.
- Idle clients cost a probe of the relay every 40 ms, three lag reports a second, and a fence check a second for each writer.
- Past saturation, direct clients' probes, reads and moves still lower the goodput. The pass time is a constant for each client, and does not follow the node's real delay.
- `findIdentityURI` takes about 5% of a profile under TLS.

## Question 2

One relay and 50 clients, in plaintext: 5,950 writes, about 87,000 deliveries and 5,000 plain reads a second. On one machine the relay used 0.50, 0.64 and 0.56 of a core with 6, 60 and 240 nodes; the last filled the 14 CPUs.

| nodes, on separate machines | relay's cores | its memory, MB | visible p50 / p99, ms | cores of the clients and their load |
|---|---|---|---|---|
| 6 | 0.54 | 192 | 23 / 38 | 3.0 |
| 240 | 0.80 | 274 | 32 / 103 | 3.2 |
| 1,000, four runs | 1.09 to 1.17 | | p99 of 1,700 to 14,200 | |
| 1,000, with the fix | 0.83 | 478 | 31 / 85 | 3.8 to 4.0 |
| Then without it | 1.17 | | 737 / 11,665 | |
| Then with it, and more stolen time | 0.89 | 514 | 36 / 1,163 | 3.8 to 4.0 |

The relay spent 46% of its time in `Span.Contains`: for each change it scanned every stream of the prefix, and their number grows with the ring. The fix indexes them by span.
