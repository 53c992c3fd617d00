# Leases and adoption

## Problem

The only way to rescue a dead zone's players was `Acquire` with `Force`, key by key. Two rescuers split the keys between them, nobody
had a list of them, and nothing said when a zone was dead.

## Adoption

Only the last option was built; the others were rejected on paper.

| option | defect |
|---|---|
| The controller picks a winner, which then forces each key | If the winner dies partway, the rest name a writer that anyone can reopen. A late create is missed |
| Nodes rewrite the owner of each record | A write for each key before the decision holds, and replicas that differ meanwhile |
| Nodes apply a table of adoptions in phase 1 | Every voter needs the table before it answers, which adds a wait to the write path |
| **The writer applies the table to the record that phase 1 returns** | Reads and backups show the old owner until the key is acquired |

The writer already decides whether a record is its own. It also knows every adoption that concerns it: the earlier ones from its open, and a later
one either is its own or fences it. So the nodes need nothing but a fence, which the winner's listing raises at two voters of each range.

- An adoption covers a span of epochs, so a reopened name keeps its new keys and none of its old ones.
- When an adopter is adopted, the controller rewrites its entries to the new owner. A lookup is then one step, and two names that adopt each other in turn form no cycle.
- A listing goes through the oldest name first. A key only moves to a newer name, so none escapes between two listings.
- A key that was acquired but not yielded names the winner, and a repeated `Adopt` would not list it. The `Writer` keeps those keys for the next call.
- The table has a limit of 1 MiB, since nobody can prove that no late create of an old epoch remains. Past it the oldest entries go.

## Leases

Renewals are not replicated: four for each lease and writer would be most of the Raft log. A new leader therefore restarts every lease.

A leader that is cut off hears no renewals either. It would append the end of every lease, and those entries could commit after its return. So it first commits an
empty entry, and then waits as long again as that took, since whatever delayed the commit may have delayed the renewals. A timer that fires late extends all leases by its lateness.

Every controller replica gives a lapse's fence to its node, and fences spread between neighbors. The writer itself may be gone, so nobody else would.

`WatchWriters` is a long poll with a cursor that is valid for one leader. A new leader, or a watcher 4,096 events behind, gets the whole table again.

## Result

A planted bug, in which an adoption omits what its target had adopted, survived 1,500 random seeds and needed a directed test. The checker
demands those keys only if no other call competes for either name.

With a 2 s lease, one of three rescuers held all 1,000 players of a killed or paused zone after 1.90 to 1.99 s, against a target of 3 s. These are 10 runs of
`TestOneRescuerAdoptsAllPlayersOfAFailedZone` at `7f1ae89`, with 3 nodes on one idle 8-core virtual machine and no other load. The figure is below the lease
because that runs from the last renewal, and the test always fails the zone at about the same time after one.

## Two winners of one epoch

The independent check saw `Adopt` of one epoch succeed for two names: the winner, and the name that had adopted the winner. The controller took the
second call for a repetition, since that name owned the keys by then, and the simulator's checker exempted the case. No key had two owners, but the promise is
one winner. The second call now gets `ErrFenced`, and the exemption is gone.
