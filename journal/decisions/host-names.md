# Host names and orchestrators

## Problem

Every dial looked its host up, within a timeout of 5 s, or of 1.5 s for the link to the leader. With the first of two name servers silent, no command and no restarted node connected. With lookups of 2 s, a restart of the leader
left 4 of 5 nodes down, and fenced 2 or 3 of 6 zones. Under SERVFAIL, 7 processes sent 750 queries a second.

Separately, a restarted node was ready within 1 s because it dials out, although others still resolved its old IP address. A rolling update failed 11 to 46 writes.

## Lookups

| option | verdict |
|---|---|
| A longer timeout | Each connection still waits, and a failed name server stops all |
| A cache with a lifetime | Go's resolver reports no TTL, and any lifetime adds to that of a stale address |
| **Dial the last addresses at once, and look up beside that** | Chosen |

Each dial starts a lookup, unless one is running or has just failed; that backoff grows from 50 ms to 2 s. If the answer differs, the dial restarts with it. A dial that fails waits for a lookup under 200 ms old.
An old address that accepts is refused by its `Hello`, once. "No such host" drops the addresses, and any other error keeps them. A first lookup outlives its dial, and counts toward no timeout of a connection.

A process may first need a name after the name server has failed, such as that of the next leader. So each ring's names are looked up ahead, one at a time. In a ring of over 128 nodes, only controller replicas look up all of them.

## Readiness

The leader already dials each node's advertised address. Its reply now says whether that has succeeded, and `/ready` waits for the first success after a start. A node that restarts while there is no leader is therefore not ready.
A reply after every successful probe would have cost a new leader 1,000 more; it sends one only if the probe was all that the node lacked.

| Kubernetes | the manifest |
|---|---|
| Another pod's resolver can be 30 s staler than the leader's. A disruption budget ignores `minReadySeconds`, and so do older releases for `Parallel` pods | The readiness probe starts after 35 s |
| A `RollingUpdate` of `Parallel` pods waits only for higher ordinals, unless `MaxUnavailableStatefulSet` is on, which it is not from 1.35.4 through 1.36 | `OnDelete`, and a loop in the manual. `OrderedReady` cannot start a stopped cluster, whose first pod needs the others |

Those statements come from Kubernetes' source and issues. Neither the changed manifest nor the loop has run on Kubernetes.

## Spelling

`[FD00::A3]:7000` and `[fd00::a3]:7000` were two nodes. Addresses now compare without regard to case, IP notation and leading zeros. Rewriting them at the start was rejected: an upgraded node would seem to have moved.

## Results

With a mock name server, a silent first server now lets a command and a restarted node connect. With lookups of 2 s, a restart of the leader leaves all 5 nodes ready, and fences no zone.
A simulated rolling update with DNS stale for 30 s saved 178,000 writes and failed none, with a lag under 0.1 s. One run each.
