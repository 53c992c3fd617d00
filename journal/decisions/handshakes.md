# Handshakes take turns for the CPU

## Problem

A mass start with TLS took 4 to 20 dials for a connection. 20 clients of 4 nodes that were cut off went from 80 sockets to 678. There were four causes:

- A session gave up a connection 5 s after its dial, however far the handshake was, and the node did the same 5 s after its accept.
- `Close` finished the handshake of a connection that had anything queued, and every dial queues a hello. So each abandoned dial cost both sides a whole handshake.
- Discovery dialed again every 20 to 500 ms until some node had answered, and then discarded even the connection that did.
- Thousands of handshakes shared the CPUs with each other and with the event loop, so all ended late.

## Options

| option | result |
|---|---|
| A window of 4 dials in each client (a prototype) | 30 nodes and 300 clients: 36,000 dials became 16,400, for 9,000 connections. 120 and 100: 253,000 became 26,700 for 12,000. Not chosen: by reasoning, a lost rack fills the window for 5 s at a time, and 1,000 nodes at 80 ms need 250 rounds |
| **A permit only while a handshake computes** | Chosen. One queue serves clients and nodes, and a dead or distant peer holds nothing |
| A flag in the preamble for a node's dial | Release 0.4 refuses an unknown mode. An ALPN value is ignored, and arrives before any cryptography |

A process has half as many permits as CPUs, from 1 to 4. Nodes' handshakes go first, then later steps, then new ones by age. The ALPN value is not authenticated: a flood can claim it, and then delays clients as any flood did before.

Once the peer's preamble has arrived, a handshake may take a minute, since another dial would join the end of the same queue. A session's 5 s start when it ends.
A slow handshake counts as a [backlog](load-progress.md), so it restarts the timeouts of `Connect`, `OpenWriter` and watches.
`Close` abandons a dial. Discovery dials no address that has a connection, waits for a handshake, and passes its connections to the peers, whose own `Hello` checks the node.

## Results

Each client connects, opens a writer and watches 100 keys, with the default timeout. Nodes and clients share the cores with other work.

| nodes and clients | cores | 0.4: dials for a connection, slowest client | now |
|---|---|---|---|
| 4 and 20 | 6 | 1.85, 0.2 s | 1.02, 0.2 s |
| 12 and 600, alternately | 4 | 2.55, 2.68, 2.54; 8.2, 7.9, 8.2 s | 1.03, 1.03, 1.03; 8.8, 10.7, 8.1 s |
| 30 and 300 | 6 | 1.57, 8.7 s | 1.02, 9.1 s |
| 30 and 600, at a load average over 100 | 4 | 103,000 dials, unfinished at 90 s | 24,700 dials, unfinished, with failed watches |

No open or watch failed in the first three rows, in either version. The slowest client is no faster. In the last row, the heartbeats alone need about 5 cores, by estimate.
The clients that are cut off now have at most 160 sockets: those that linger for 5 s after their close, and one dial for each node. They reconnect in 1.2 s, and did so in 1.1 s.

On an idle 32-vCPU machine, 1,000 clients of 6 nodes were current 1.3 to 1.8 s after an outage of all nodes, in three runs with no failed call. The benchmark first counted 2.1 dials for a connection.
Half were refused, because the count starts before the nodes listen. Those cost no handshake, so it now reports them apart: 1.05 accepted, and 0.9 to 1.0 refused.

## What failed

- I first meant to pace whole dials, as in the prototype. The surplus came from timeouts and from discovery, and a window only made those rarer.
- Two runs of 30 nodes and 1,000 clients did not finish, one of each version. They show nothing: the harness bound every socket to one address, whose 28,000 ports ran out.
