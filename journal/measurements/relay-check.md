# Relays, checked against the manual

A model that wrote none of the relay code ran this check, on real processes on one overloaded machine. It measured no speed.
It found no fault in the relay, one gap in the manual's contract of `OpenWriter`, and one fault in the simulator's checker.

## promisecheck

Each run had `-relays 3 -nodes 5`. Two clients in three use relays, agents with `--relays` among them. The first three runs had `-duration 60s -fault-gap 3s`, and the others `-duration 70s`.

| seed | further flags | saved writes | reads | relay faults | changes of nodes | violations |
|---|---|---|---|---|---|---|
| 7101 | `-network -profile edits -tls` | 73,033 | 739,564 | 78 | leave | 0 |
| 7102 | `-network -profile deletes` | 330,146 | 1,352,687 | 30 | wipe, restore | 0 |
| 7103 | `-network -racks 3` | 100,068 | 983,186 | 58 | replace | 0 |
| 7104 | `-profile edits` | 154,263 | 1,344,915 | 44 | leave, replace | 0 |
| 7105 | `-profile edits -tls` | 200,455 | 1,153,401 | 25 | exchange, move, maintenance, wipe | 0 |

Relays were killed, stopped and paused, and with `-network` cut off from the nodes or from their clients. Nodes were killed and paused, and with `-network` partitioned.

## Promises

A small program, with TLS, 3 nodes and 2 relays, covered the rest.

| promise | check | result |
|---|---|---|
| Lag is never understated | promisecheck. A new client of a relay whose nodes had lost their quorum 2.0 s earlier | Held. It got the cached prefix with a lag of 2.2 s |
| No version goes back, commits stay whole, a client reads its own writes | promisecheck | Held |
| Prefixes, deletes and edited values arrive | promisecheck. Also 2,537 and 3,014 deletes and one-byte edits of 100 KB values, each compared in a plain read and a prefix view. In the second run two nodes joined and one left | Held |
| A lease survives a change of relay | In both of those runs, the relay in use got SIGKILL, SIGSTOP or SIGTERM 8 times, under a lease of 2 s | 8 changes each. The writer and its ephemeral key stayed |
| A lossy `recover` leaves no obsolete entry | An overwrite, a creation and a delete were cached by both relays, and then lost. One relay was paused throughout the recovery | All 5 views equalled the cluster 1.5 s after `resume`. The old writer got `ErrRecovered` |
| Credentials apply as they do directly | A limited writer and a reader: get, open, create, send, put, delete, force, commit and adopt, inside and outside their limits | The same 21 outcomes on both paths |

Just after `resume`, the running relay had not yet learned of the new incarnation, and still served the lost values, also to a new client. Their lag was 10.3 s, which is correct.

Not checked: C and C# clients, a site at 80 ms, the memory limits, failover times, and an agent across a lossy `recover`.

## A successful open that is reported as closed

An earlier run had two `event-state` violations: an open succeeded at its deadline, and was later reported as closed. Its history was not available, but a directed simulation gives the same result without a relay
(`TestClosedNameStaysClosedAfterASuccessfulOpenThatIsNeverConfirmed`). The confirmation never arrives, the lease ends, and the name returns to its earlier state.

The checker followed the manual, which promised `WriterLeaseLapsed`. But the controller cannot tell this open from one that has failed, and a failed open must not make a closed name adoptable.
[Either choice](../decisions/confirmed-opens.md) misreports one case, and this one is harmless, since such a writer has sent no write. So the manual was wrong, and now states the case.
promisecheck accepts `WriterClosed` without a close only if the open had a lease, returned at its timeout, and its writer saved no put. A test breaks each of the three conditions.

## Seed 27667 of `-deltas`

The simulator's convergence check needed one sample at which no client had an outstanding request. Three relayed clients each repeated their epoch checks every 10 ms, with round trips of up to 5 ms,
and one of them was busy at each of 51 samples. None of the requests seen was older than 5 ms, so none had leaked. Each client must now reach zero requests by itself, within the same 30 s, and everything else is then checked again.
A test shows that a request without a reply still fails the check. The 300 seeds from 27600 pass.
