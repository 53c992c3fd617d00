# Windows of zero

## Problem

A window was at least one request of any size, and each client began with 64. Past its queue a node refused requests, and clients repeated them. So a node's work grew with the clients that waited for it.
With two of three nodes at 0.06 CPU, 40 clients created 2,297 keys a second, and 10,000 clients one. For 1,000 values of 1 MiB, clients sent about 4,800 MB, of which 1,600 were saved in those 15 s.

## Options

| option | outcome |
|---|---|
| A time to ask again in each reply, as in [Kafka's KIP-219](https://kafka-options-explorer.conduktor.io/kip/219) | Not built. The node must predict its rate for a minute, and clients stay paused after it has recovered |
| Keep one request of each client in the queue | Not built. It cannot be withdrawn or coalesced, its client probes and hedges, and an old phase 1 preempts later writes |
| **The node pauses a client, and sends it a window at its turn** | Chosen. A paused client is one list element. Its timeout only covers a connection that fails silently |

[Architecture](../../docs/architecture.md#flow-control) has the rules. They replace no loop and add none: the client's window has one more signal.

## What each step gained

Processes on a shared machine, one run each, with the transport's [bounded batches](connection-storms.md) from the third row on. The rate is that of the last 15 of 40 s. 40 clients saved 2,300 to 4,000 keys a second in these runs, and once 1,330.

| build | keys a second from 10,000 clients | what it showed |
|---|---|---|
| Before | 1 | 2,600 disconnects a second |
| Pauses by the node's own queue | 2 | The reconnect storm needs the transport's fix |
| Also the first window from the node | About 400 | The queue is now in the sockets, where admission does not see it. Slow nodes ran phase 1 requests that had long been hedged |
| Also pauses by the count of unread sockets; fewer timers in clients | 166 | Each client's epoch check, once a second, saturated the slow nodes alone. Clients took 3.2 cores instead of 6.5 |
| Also no epoch check at a node that has paused the client | 1,763 | |
| Also a longer pause timeout, and phase 2 during a pause | 1,436 and 1,714, which are 52 and 66% of 40 clients' rate | The simulator had shown that clients that returned after their timeout kept the sockets crowded: 275 keys a second, and 1,807 with this step |

The first 10 s of that load save little: each slow node must read 10,000 sockets once.
The burst of large values now takes 5 s, with 1,450 MB sent in the 10 s in which 1,420 were saved.

## Wrong guesses

- I took a request that fills its window for a backlog. With a window of one request, every quiet client then had one. The flag now needs a second request or a waiting key.
- A client with one write first got a backlog's window, for which the node had reserved one request. The queue grew to 16 MB.
- A turn that ends between the two phases wastes the promise, so phase 2 passes a pause.

## Costs

- A value above 64 KiB takes a round trip more if it exceeds 16 MiB divided by the node's clients, unless the client has just sent one as large.
- After 1 s without a write, a client of a node with over 2,000 clients starts from two requests for each voter and lane.
- Backlogs take turns of 32 requests, so with 10,000 of them one waits for a whole pass: about a minute at 2,400 writes a second. A quiet writer in the same client waits as long. Clients with few writes get [shorter turns](../bugs/writer/turns-starve-some-clients.md).
- A paused client learns of a fence from another node, or at its turn.

## Not changed

- A client that offers more than an equal share gets that share, and its keys wait until the overload ends. That is max-min fairness. Any other rule takes from writers that offer less.
- A node that refuses at once, as without a quorum, has no queue. Behind relays it has few sockets too, so only the clients' backoff limits their retries.
- Clients of 0.5 are not paused. The queue now counts memory instead of cost, so it holds about 16,000 small requests instead of 7,000.
