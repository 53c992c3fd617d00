# Many writer names

## Problem

A deployment that names each process after its instance opens tens of thousands of names. With 60,000 names on six processes, an otherwise idle
cluster stalled for over 100 ms at a time (a shared machine). Reading the code gave four costs that grew with the table:

| cost | change |
|---|---|
| The controller encoded its whole state, up to 4 MiB, on the loop of five nodes after every 256 entries | A snapshot waits until the log has a quarter of its size, and is encoded off the loop |
| The store kept metadata in a sorted slice, so each new name and each Raft entry moved megabytes | A B-tree |
| Each connection between neighbors began with the whole table | The hello carries a digest, and equal tables are not sent |
| The nodes' table had no limit | 16 MiB |

The changes were not timed one by one.

## At the limit

| option | verdict |
|---|---|
| Evict the oldest names | An entry is what fences a paused predecessor, and no node can know that it has ended |
| Keep no entry for a name that was opened once | The controller evicts names too, so it cannot tell a first open from a later one |
| Refuse at the controller | For the same reason it could refuse a zone that restarts under its old name |
| Nodes refuse a name that they do not hold | Every known name keeps working, but a cluster that makes a name for each match stopped for good at 520,000. It remains as the last bound |
| One floor under all open epochs | One zone that runs for months holds it down |
| Each node drops entries by itself, and asks the controller about an unknown name | A neighbor that was down sends the old entry again, which admits the paused process |
| **A floor, with the list of names that stay below it** | Chosen |

Epochs rise across all names. A name without an entry now has the floor as its fence, so dropping an entry at or below the floor never lowers a fence. When its node's table passes 12 MiB, the controller's leader
takes the fence of the 4,096th oldest name that the controller has evicted. Those have all ended. It sends that floor with every other name below it, and nodes pass both on as one message, also at the start of a connection.
That needs no commit: an epoch that has ended never opens again.

The first version had two faults, which a review found:

- It dropped the older half at once. With 400,000 names of 16 bytes that occupied the loop for 1.1 s, on every node at about the same time. A step of 4,096 takes 39 ms (one run each, a busy machine).
- A node ignored the omissions of a floor that was not above its own. So an entry that a power loss left behind, between the floor and the removals, admitted an ended epoch until the next floor.
  A floor now raises each name's fence to the higher of the two nodes'.

A forgotten name has no entry, so `IfEpoch` of its last epoch fails. `IfEpoch(0)` opens it, like a new name, and fences nobody. The controller evicts names that were opened with a condition last, which keeps a stopped agent's name known.

Entries from before the upgrade or a `recover --accept-data-loss` stay, because the controller may have lost an open name then.

Three real nodes opened and closed 100,000 names of 250 bytes in 26 s, where the table holds 63,000. An older writer saved a put every few milliseconds throughout, none slower than 200 ms (one run, a shared machine).
