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
