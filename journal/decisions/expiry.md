# Keys that expire

## Problem

Cooldowns, auctions and presence need keys that go away by themselves. An application that deletes them itself leaks them
when it dies. The deletes must be ordinary saved writes, never early, never of a newer write, and must not depend on wall clocks.

## Who deletes

| option | result |
|---|---|
| Each replica hides or drops a key at its own deadline | Rejected on paper. Replicas and views would disagree, and a read could go from absent to present (P3, P4). |
| The owner deletes | Rejected. The owner is dead in the case that matters. |
| A voter proposes a delete, with phase 1 | Chosen. Phase 1 returns the newest record of a quorum, and the voter deletes only if that is the one whose time has passed. |

The price is two commits for each key, and that the phase 1 preempts a live owner once. The owner must then know whether its
write was saved before the tombstone. So the tombstone carries the ID of the expired value, which proves that it was not.

## What a deadline is

| option | result |
|---|---|
| A wall-clock time in the record | Not allowed: a clock that is ahead deletes early. |
| A cluster clock, as the maximum of the nodes' uptimes | Rejected on paper. A writer sends one version to several origins, so the header cannot hold an origin's time. Clocks that were apart jump forward when they meet, which is early. |
| The TTL and a random ID in the record, and a deadline at each replica | Chosen. |

A replica starts its deadline when it first saves that ID, in its own uptime, which it stores once a second. Every such deadline
is an upper bound: a restart, a copy and a slow pull all make it later, and nothing makes it earlier. So any voter may act on its
own, and the minimum of two is valid too. Replicas take that minimum once in each range epoch and after each resync. Without it, three
handoffs in turn would restart every TTL. The time for which all three voters are down does not count.

Acquire and recovery copy the ID, which keeps the deadline. An ephemeral key needs no deadline: it is due when the node's
table of writer epochs fences its owner.

## Finding due keys

A heap costs a logarithmic update on every write of such a key, and cannot find the keys of a fenced writer. Timers are
in a dense array instead, which a voter scans in steps. A key without a timer pays one flag test.

## What failed

- **Voters preempted each other forever.** Each slot has one responsible voter, and the others take over an overdue key. With equal
  timers all three then ran phase 1 in the same tick, each refused the others, and the promise rose to 520 in 30 s. The simulator
  found it in 1 of its first 600 seeds. A voter now takes over in a random half of its passes.
- **A key that expired between a backup's cut and its read** would have been exported with its whole TTL. The tombstone's ID now gives it a nanosecond.
- **Retiring a writer** released its keys by writing their values again, which cleared their deadlines.
- **A pass that began just before a mass expiry took over the other voters' keys** for its whole length, and 3,000 collisions needed a recovery. A pass now takes over
  1,000 keys at most, unless the number of overdue keys has stopped falling.
- **My first two tests of "never after a newer write" passed with that check removed.** The voter that I had cut off proposed nothing in time. The test now holds
  the messages of whichever voter proposes first.

## A million keys at once

Three nodes and 7,500 writes/s on an 8-vCPU virtual machine.

| variant | seconds | visible p99 before, during, ms |
|---|---|---|
| 16 expiries in flight at each voter | 87 | 7.6, 30.6 |
| 64 in flight | Not valid: the tool missed the end | 14 to 25 in each second |
| 16, with about 110 purges in a tick instead of 1,024, and the limit on takeovers (3 runs) | 64 to 74 | 7.3 to 8.6, 11.0 to 12.8 |

The purges, 10 s after the deletes, were a quarter of the loop's time. I chose latency: a key that is late is harmless, and the same loop serves the game.
Another fifth is the map from a key's cell to its timer, which a field in the cell would remove.

## Expiry in batches

Sixteen expiries in flight, of two syncs each, is a rate that falls with the disk's speed, while admission opens more writes on a slower disk. With 10 ms flushes,
3,000 new keys a second were read 25 s after their deadline, the backlog had no bound, and ephemeral keys waited in the same pass.

| option | result |
|---|---|
| One phase: a tombstone whose version lies between the expired one and its owner's next | Rejected on paper. It is safe if acceptors refuse it over a newer record, but released writers count versions by one |
| One proposal for many keys | Not built. An `Exchange` and a sync already cover a batch, and the cost is in the index, for each key |
| A larger fixed window | Not built. On a fast disk the window is the queue in front of every client's write |
| **A rate, and a window that only bounds memory** | Chosen. Each tick starts 44,000 expiries a second, plus one for each TTL that began since the last tick |

The second term is why it keeps up with any load: a voter sees every write of its ranges, and is responsible for a third or a half of them.
The window, 16,384, is twice what admission can open.

A pass over the timers no longer waits for its keys. It claims up to 65,536, puts ephemeral ones first, and counts the overdue ones on the way.
A voter takes over another's keys only while its own queue is empty, and its delays stretch with the sync time.

Timers are in pages of 512, each with a lower bound on its deadlines, so a pass over keys that are not due reads one word for each page. A cell with a timer holds the timer's
position in its owner field, which replaced the map.

## Purges

A sweep scanned every key of each slot that had a tombstone, and purged 110 in a tick. The index now queues a key when it becomes purgeable, and a sweep of that queue is spread
over the purge delay, whatever its length.

Grouped tombstones waited for a moment at which the whole range was consistent. Each expiry of a grouped key makes its slot inconsistent until the next barrier, so under steady
expiry that moment never came. The proof that a tombstone carries needs less: a barrier that started after it, since saved records only move forward. That rule now holds for all tombstones.

My first simulator test of this passed on the old code. With fast syncs the expiries of one pass end before the next, and leave a consistent moment between.

## Two stalls of phase 1

The changed random draws of the simulator exposed two stalls of a second, each with one voter silent. A pull's reply overtook a promise of the same batch, so the puller refused
the proposal as granted already; the promise now leaves first. And two hedged attempts of one writer refused each other's promise while the third voter's disk hung; the node with the higher ID now yields.

## A million keys, in batches

Three nodes under 7,500 writes/s.

| variant | machine | seconds | visible p99 before, during, ms |
|---|---|---|---|
| A fixed rate of 132,000 a second | busy | 14.5, and a voter lost its cursor | 14, 3,178 |
| The rate yields when any voter has more proposals open than its disk and link explain | idle | 18.9 | 5.6, 64 |

I had guessed 5 µs for each key on each node. It was 17, so the fixed rate overloaded the loops. A third of that was pulls: promises and tombstones were always listed, and once a phase
took longer than the pull interval, each key was listed 2.5 times to each neighbor. Both are now covered by runs, like values. A purge needs its tombstone saved at every voter, and
not only pending, so a puller reports a held position only after a later barrier. Removing a key from an ordered set now scans the leaf's IDs, instead of searching their keys.

| variant | machine | seconds | visible p99 before, during, ms |
|---|---|---|---|
| Yielding, with pulls that list everything | busy | 28.2 | 15, 252 |
| With runs that cover promises and tombstones (`0681b4c`) | busy | 21.8 | 14, 203 |

The target of 10 s is missed, and the last variant has no idle run. Pulls have left the profile. What remains is three changes of the index for each key on each node, about 13 µs on the busy
machine. Merging both phases into one conditional accept is unsafe: a tombstone that only a minority accepted would outrank a newer write of the owner's generation.
Clients also pay more than under the old 16 in flight, where the p99 was 11 to 13 ms for 70 s.

## One proposal for many keys

"The cost is in the index" was half wrong. Of 12 µs for each key on each node, 4 were the two proposals with their votes, closures and copies, 2 the owner's
[ordered set](ordered-sets.md), and 1 the pass over the timers. And the pacer counted expiries as writes, so every loop ran in its longest cycle.

| option | result |
|---|---|
| The origin promises durably, and the others then promise and accept in one step | Safe with three voters, and not built. It saves two of nine changes, but a durable origin would no longer mean a saved record, on which inboxes and runs rely |
| **`ExpiryProposal`: each phase for up to 128 keys, accepted for all or none** | Chosen. It is the same Paxos for each key. A refused batch falls back to one proposal for each key, which grouped keys and voters of format version 2 need anyway |

A million keys under 7,500 writes/s, on an idle 32-vCPU machine. The window is the part of the open expiries that does not follow the disk.

| variant | seconds | visible p99 before, ms | during, ms |
|---|---|---|---|
| Batches, window 640 | 9.2, 8.9, 8.6 | 4.0, 4.6, 5.6 | 26.6, 16.2, 9.6 |
| Window 192, alternating with that | 11.2, 11.6, 11.2 | 5.0, 5.2, 4.8 | 10.6, 11.1, 11.4 |
| **Window 512**, the cheaper pass below, and a cheaper write path. The host was starved in the first run | 10.4, 9.2, 8.7 | 15.0, 5.1, 4.2 | 28.7, 13.7, 10.0 |
| `64074c6`, alternating with that. Its first run failed | 60.8, 58.2 | 6.5, 7.4 | 9.7, 9.5 |

The pass over the timers was then a tenth of the loop's time, as it saw each waiting key again every 0.4 s. While enough keys are claimed, a pass now reads only the pages with ephemeral keys.
That was not timed by itself. The loops are still about 80% busy during such an expiry, so a lower p99 needs either more than 10 s or fewer changes for each key.

No random seed caught a batch that ignored promises, so a directed test does. Without the restart of open tombstones in a new range epoch, a demotion left 70 of them to recoveries.

Transactional keys have since [joined the batches](../bugs/replication/one-tag-expires-late.md), and voters divide the keys by their whole hash, not by slot.

## Purges without feedback

The step of a purge followed the number of candidates, so a million tombstones went in steps of 500. It is now 129, plus one for each new candidate. That still exceeds any
rate of deletes, and a million take about 40 s (computed). A fixed step alone would have had to be as large as the old one.
