# A view moves only if that is cheaper than the wait

## The problem

A move has the next source subscribe to every watched key, and no rule weighed that. The bugs are [between relays](../bugs/relay/stall-moves-every-view.md) and [between nodes](../bugs/view/views-keep-moving.md).

## Between relays

| rule | code |
|---|---|
| Requests to nodes leave a silent relay after its timeout, as before. The views stay until they have waited for 4 µs times their keys times the relay's clients, and for 400 ms at most. Preloaded prefixes do not count | `client/relays/source.go` |
| A client whose views and requests are at two relays probes both. The requests return as to any preferred relay, or else the views follow after 60 to 120 s | the same |
| [The stalls of the views' relay add up](../bugs/relay/views-stay-at-stalling-relay.md) toward that wait | the same |
| A relay takes the requests of streams in the feed's slices, one from each client in turn. That paces its loads from the nodes too. It releases closed streams in the same slices | `relay/intake.go` |
| A replay visits only the history of its stream's slots, and counts toward the slice | `node/feed/history.go` |

The wait is that of ski rental: a stall costs at most about twice the better choice. The 4 µs are from a profile: 15 clients with 2,300 keys and a prefix each took a relay about 0.35 s, and a relay's clients usually spread over two others.
The replay had scanned all 65,536 changes of the history, twice for each range of each client. That was a tenth of a second for 15 clients at 12 nodes, and grows with the ring.

Measured with 12 nodes, 3 relays, 90 clients and 9,300 writes/s, which is a relay's share of `million-writes.json`. All processes shared 8 CPUs of a machine with a load average of 70 to 180, so runs differ by a factor of 2 or more.
The figures are the visible p99 of the fault's worst second, in ms.

| fault | before | after |
|---|---|---|
| A relay pauses for 150 ms: 9 times each | 207 to 995, and once 3,785. Saves 137 to 954. Lag up to 4.1 s | 166 to 199. Saves 70 to 136. Lag under 0.25 s |
| A rack is lost with its relay | 338, and 1,147 with 30 nodes. Saves 242 and 724 | 696 to 1,008. Saves 148 to 403, which include the repeated ones. Lag 1.3 to 1.8 s |
| Its return | 37 to 193 | 52 to 115 |
| `relay/faults.json`: pause; partition | 202 to 573; 126 to 602 | 549 and 586; 336 and 444 |

So a stall is much cheaper, and a death costs the moved views the wait. The 4.4 s of a rack's return at 60 nodes did not appear here, before or after.

| also tried | result |
|---|---|
| A fixed slice of 512 keys | The feed's slices grow with the loop's other work, so the comparisons of the first clients starved the others' subscriptions. A relay's restart in `relay/faults.json` cost 602 and 232 ms, against 218 and 171 before |
| A fixed slice of 2,048 keys | A rack's loss: visible 493 and 602 against 557 and 688, but saves 168 and 176 against 59 and 80 |
| First loads stay out of the history, so that a replay does not send their values | 700 and 659 against 557 and 688. Those keys then wait for the comparison |
| Loading at the next relay while the old stream stays open | Not built. Each stall would still cost the other relays a load |
| A window on the relay's loads from the nodes | Not built. It would slow a remote site, and needs a timeout for ranges without a quorum. In the simulator, whose CPUs are charged only for bytes, the other clients still wait 285 ms beside the clients of a dead relay, against 420 |

## Between nodes

A count of the moves by their cause showed what sustained them, in the state that did not end: 130 to 240 a second came from `checkBarrier`, for ranges that had not reconciled since their last move.

| rule | code |
|---|---|
| A source is late with a barrier only since it was chosen, if the range is large or has yet to reconcile. Such a range waits for its `minTimeout` | `checkBarrier` |
| A move raises that as a false alarm does, if the last one has not reconciled, or was large and recent. A large range's backoff is random | `backOffIfFutile` |
| A current update ends the suspicion of a source, also while the stream waits in its queue | `RecordQueuedUpdate` |
| A **large** range, of over 256 keys, moves only to a voter that has answered a probe, and only after 4 of its round trips and [a turn of its loop](../bugs/view/large-view-waits-for-silent-node.md) for each 1,024 keys, up to 8. The probe overlaps the timeout. It had applied only from 500 clients on | `isMoveDue` |
| If that voter has stalled too, the source gets a quarter of that stall to catch up, and 400 ms at most | the same |
| An optional move of a large range needs an idle voter that has not stalled for 8 s. Unless the source is slower than the move, or reports itself, it has a probability of 256 over the keys in each interval | `isWorthItsCost` |
| A source that is over 400 ms late does not raise the typical delay | `sampleDelays` |

No loop was added: the rules extend those of false alarms, of the source timeout and of the pass time.

The first, third and fourth rule ended the state on processes. The simulator then showed herds, once clients kept their connections through a pause. Its scenario has 150 views whose move costs a node 60 ms:

| rules | moves after the pause | current after |
|---|---|---|
| None | 1,200 during the pause, and 1,400 more | Not in 20 s |
| Those three | 1,058: all clients of a slow node left at once, for the same voter | Not in 20 s |
| And the backoff of recent moves | As many. Most were optional moves, by delays that the pause had raised to seconds | Not in 20 s |
| And optional moves by their cost | 284 | 7 s, and then late again |
| And time for the source to catch up | 5, and then 43 optional ones | 0.2 s, and then late again |
| All | 0 | 0.2 s |

Three nodes on one CPU, paused for 7 s under 400 views:

| keys in a view | before: current after | with those three rules |
|---|---|---|
| 5,000 | 10 to 15 s here, and not in 70 s on the tester's CPUs | Not run |
| 8,000 | About 60 s, and not in 45 s | About 12 s |
| 12,000 | Not run | About 11 s |

With all rules, and with connections that outlast the pause, views of 5,000 keys were current within 5 s. Views of 8,000 keys also recovered from a restart of all nodes.

With the first three, `peak-silent-kill.json` had a worst second of 33 and 87 ms, against 32 and 51 before. In the slower pair the healthy p99 was 43 against 28, on a busy machine.

## What remains

- A stream that a node ends, because its barrier has timed out, is opened at the next voter with all its keys, after at most 500 ms. In a simulated cluster with no spare CPU that kept 20 moves a second going.
- A subscription still costs a node about 1.2 µs for each key, and a relay three tables.
- A relay's profile under `million-writes.json` is flat: 40% is system calls, which fall as its batches grow, 19% applies the nodes' changes, and 13% sends them on.
