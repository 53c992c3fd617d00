# The renewals of 100,000 leases

## Problem

At the target, leases of 2 s need 200,000 renewals a second. Each was a command at the leader, and [waited behind writes](../bugs/writer/renewals-wait-behind-writes.md) on its way.

## Options

| option | verdict |
|---|---|
| One lease for a client, to which its names belong | Not built. It changes the replicated table and needs a migration, and a single writer must still be able to lapse |
| Nodes keep the deadlines, and tell the leader only of lapses | Not built. The loss of a node would need a handover of its leases |
| **A client lists its writers in one message, and a node joins its clients' lists** | Chosen. The leader's rules stay the same, and it keeps no new state. A renewal costs it one lookup in a map |
| Any write of a client renews its leases | Rejected. An idle client behind a full relay sends none |
| Renewals pass the queued writes of their connection | Rejected. The kernel's buffer still holds seconds of a slow link |
| **A connection that carries only renewals** | Chosen. It stays with one node, and moves once the leader has not answered on it for an interval. That time doubles with each move |
| Dial that connection only once a renewal is late | Rejected. All clients would shake hands in an overload |

## Rules

- A client sends at a fixed rate, whether or not the last renewal is answered. So a long round trip widens no gap at the leader.
- Hedges use the ordinary connections, and prefer nodes that have had no attempt. The first waits a sixteenth of the lease, or twice the last latency, and later ones a third of the time without an answer. One hedge always follows each regular renewal, which [may have taken a dead link](../bugs/writer/shared-renewals-fence-live-writers.md).
- A node sends at most one batch in 0.2 ms times the node count, so the leader gets at most 5,000 a second. It holds a renewal for at most a 32nd of the lease.
- A leader that no majority of the replicas has answered for one leader timeout renews, but answers that it is unavailable. Otherwise a client could [stay with a deposed leader](../bugs/controller/deposed-leader-confirms-renewals.md) until its successor ends the lease.
- The lease clock is checked apart from the commit of a lapse. A pause during that commit used to count against every lease.

## Cost

A renewal can reach the leader later by the node's wait: 1 ms with 5 nodes, and 48 ms with 240. A dead writer lapses later by as much, at most.
Until every node and the client's relay run 0.6, each writer renews by itself, as before.

## Runs

One run each, on 16 CPUs of a busy machine, with 100,000 leases of 2 s. The leader's process needs a third of a core once all are open.

| clients | faults, in turn | lapsed leases |
|---|---|---|
| 2,000, at 9 nodes | All nodes pause for 5 s; the leader pauses for 5 s; the leader is killed | 0 |
| 2,500, through 3 relays to 5 nodes | Nodes and relays are stopped for three quarters of the time, in pauses of up to 150 ms; the three faults above; a relay is killed | 0 |
| 10,000, through 4 relays to 5 nodes | None | Thousands, and the opens did not end in 100 s |

The last run probably lacked CPUs, which was not confirmed: 2,500 such clients use 4 cores, and the 10,000 shared 11 with the relays. 10,000 clients remain to be run on separate machines.
