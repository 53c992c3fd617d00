# A waiting client costs a server no connection, batch or buffer

Three collapses had one cause: a slow server's work grew with the clients that waited for it. [Reconnects](../bugs/transport/reconnect-storm.md),
[long batches](../bugs/transport/clients-starve-neighbors.md) and [partial messages](../bugs/transport/large-values-never-arrive.md) describe them.

## Decisions

| rule | why |
|---|---|
| A silent connection is kept 6 times as long while the peer's kernel acknowledges: 30 s for a client, 12 s for a neighbor | A new connection reaches the same process, later and at a higher cost. The limit remains because the kernel may be a proxy's |
| A client's limit is random up to half more, and doubles twice with its failures | Clients that a pause has synchronized must not dial together |
| During a silence, the kernel sends keepalives in each half of the short timeout | A peer that dies after it has acknowledged the probe is still left in 5 or 2 s. A keepalive costs the peer's process nothing |
| A dial waits 30 s for the preamble once the kernel has accepted it | It is in the listener's queue, and another would join the end |
| A batch reads clients for 3 ms, 32 KiB at a time, and the next continues with the others | Neighbors, the controller's replicas and timers wait for one batch. A relay's standby clients now count as clients too |
| A listener accepts 32 connections between two batches, and first drops those that are closed. Their handshakes end in the poller's batch | Each had run a batch of its own, and the poller waited for the lock behind thousands |
| A client's message of over 8 KiB is read only with memory reserved for all of it, in order of arrival at [its pool](../bugs/transport/slow-senders-hold-every-reservation.md) | Every message that is read also ends. It needs nothing of the client, so it holds for those of 0.5 |

None measures a load and steers by it, so none is a feedback loop.

## Results

Single runs on 8 shared vCPUs, at a load average of 80 to 200. They precede the windows that nodes grant. "Before" is `7df5840e`.

| scenario | before | after |
|---|---|---|
| Two of 3 nodes at 0.06 CPU; 6,000 clients create keys | 0 writes/s, and 1,690 disconnects/s | 1,414 writes/s, 39% of what 40 clients save. No disconnect |
| The same at 0.03 CPU, with 2,100 clients of 8 relays | not run | 73% and 19% with reads of 256 KiB, and 6 to 14 batches of over 1 s. 50% and 4 to 5 with 32 KiB |
| 3 nodes at 0.1 CPU pause for 12 s; each of 4,000 clients writes once | Recovers in 15 to 20 s | In 15 s, with no disconnect. With TLS in 20 s |
| At 0.07 CPU | Nothing saved after 60 s | A pause of 7 s: in 20 to 25 s. Clients of 0.5, 12 s: in 30 s |
| At 0.05 CPU | Nothing saved after 60 s | 98% of the backlog is saved after 60 s, and the oldest write waits 3 s |
| 1,500 clients each write 1 MiB to nodes of 1 GiB | 2 MB/s saved of 840 sent, and the backlog grows | Drains in 20 s, also for clients of 0.5 |

Only two rules were measured alone. The reservation is the only change that matters in the last row.
Without the first rule, `TestSlowNodesWithManyClientsRecoverFromAPause` saves nothing in 20 s, and with it the backlog ends in 8 s.

With the windows that nodes grant, at `55cb134f`, the first row is 56%, and the backlog of the pause of 7 s at 0.07 CPU ends in 10 s.
After an outage of all 6 nodes, 1,000 clients with TLS are current in 3.7 s, with 1.04 dials for a connection.

The healthy path showed no cost above the noise, which was high. In 9 pairs of `helmsgate-small.json` at twice its load, the median p99 was 230 ms with the changes and 119 without, and single runs had 19 to 3,424 ms and 41 to 1,606.
On two saturated cores, 4 pairs saved 45,300 writes/s with the limit of 3 ms and 44,600 without it.

## Not done

| option | why not |
|---|---|
| Accept neighbors first | A listener cannot tell them from clients before it has sent its preamble, and 0.5 refuses a new mode in that. The queue is now short, a node's own dials pass no queue, and TLS handshakes of nodes already go first |
| Accept the newest first | It helps only if clients abandon their dials |
| A longer backoff between dials | A refused dial costs a dead node nothing, and the short backoff finds a restarted one. A dial of a slow node now lasts |
| A ping frame instead of keepalives | Two neighbors that wait for each other would take it for an answer |
| Withhold the acknowledgements of bulk fragments instead of not reading | The first window of 256 KiB is too much for 1,000 clients |

## Costs

- Behind a proxy that acknowledges and passes nothing on, a connection is replaced after 30 s or more instead of 5 s. Traffic leaves it after 200 ms, as before.
- Windows and macOS do not report acknowledgements here. Their kernels end a dead peer's connection after 10 s, where the client did after 5 s. Neither was run.
- A large message waits behind the slow senders of its pool.
- While a large message waits, the small ones behind it on that connection wait too. One that makes no progress for 5 s is closed if others wait.

## Socket writes

A node's 10,000 to 14,000 writes a second were counted by their contents, on 3 nodes with 6 relays. That machine was overloaded, so only the shares are of use.
Over 30% had proposals or votes, over 25% replies to clients, over 10% a batch of a view, and about 12% only pulls and their replies. Answers to probes were 3%.
At a relay, answers to its clients' probes were 7%, and a third at an idle one. So no kind of message can be removed for a large gain.
The rate is constant because a busy loop writes once to each connection in each batch. Only a pause between batches would lower it, and that adds latency.
