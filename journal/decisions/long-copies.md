# Copies that outlast a snapshot, and the clock of their TTLs

## Problem

A first cut, a resync and an export each read one snapshot. A node drops a snapshot once its changed keys take half of the free memory: after about five minutes of the design load, while 2 TB take hours.
And the archive ran TTLs down by the time for which a coordinator had run, which is not the time for which the nodes had.

## Rounds

A copy is a series of **rounds**. Each takes a new cut, reads the changes of the slots that the copy has, and then some **stale** slots whole. The copy equals the cut of the first round that leaves none.
A slot whose voters no longer know its changes is stale again. A slot is copied within one round, since a commit's keys must come from one pair of voters.

| option | why not |
|---|---|
| Free the copies of keys that were read | The unread part still passes the limit, only later |
| Copy with no cut, then compare all headers in one snapshot | That last pass grows with the keys: 200 million take longer than a snapshot lasts (extrapolated from 1.5 million in 3 s). A stream has nothing to compare with |
| Find changes by each key's last log entry | It misses a purged delete |
| **Changed keys from round to round** | Chosen. The archive had them already |

### The archive

| where the steps go | result |
|---|---|
| A draft that is merged into one cut at the end | It uploads everything twice, and the nodes forget their changes during the merge |
| Layers within one manifest | It needs its own merges, and its own record for the next coordinator |
| **Incomplete cuts in the ordinary chain** | Chosen. Merging, the check of the chain and a change of coordinator need nothing new. Readers skip them, and nothing is thinned until one is complete |

The first round of a copy may read 1 GiB for each worker, so a small cluster still gets one cut. After that, or once a round has lost its snapshot, a budget aims at rounds of a second.
A limit of time for reading would not do: a lane reads up to 64 MiB before it uploads anything. A first version kept the shortest round of the whole copy as its estimate of the overhead.
With changes that alone take a second it would have copied 1 MiB a round for ever, so the estimate is taken again whenever the budget has fallen to a quarter.

The first run of the tester's script copied at half the link's rate, and once lost the nodes' changes, which a node of 256 MiB keeps for only 2 s of that load. So a lane now uploads a step in four files while it reads,
and the changed keys of an incomplete archive may take as much memory as an export's.

Release 0.5 would take an incomplete cut for a restore point, and continue it as if it were whole. Its manifest therefore has the archive's ID inverted, which 0.5 refuses as damage.
A new format version would have locked out 0.5 from every archive at once. Now it is locked out only by a copy that it probably could not have made, and followers are upgraded first.

### Exports

Each export has its own changed keys on each node. A hold costs every client a round trip, and a key that changes a thousand times within a round is written once. So an export keeps its cut until a node
says that a quarter of a limit is used, and most still have one round. If three rounds do not shrink the backlog, it reads on with one snapshot, which suffices if the same keys keep changing. If that is lost, the destination is too slow.

That verdict comes when the changes of the copied slots fill a whole round. Predicting it from the first slots would be earlier, and wrong for a cluster whose writes go to a few tags.

A stream cannot take back a page, so backup format 3 lets a later round replace earlier ones, and `import` merges them. Owners are stored with their epochs and resolved by the last round's adoptions:
with names resolved at each page, any adoption would have restarted the export. An upload's parts were 128 MiB, during which the export read nothing. They now start at 5 MiB and grow.

## TTLs

| the clock | result |
|---|---|
| Wall time | Not allowed, and wrong while the nodes are down |
| Read every TTL again at each new coordinator | A failover of 3 s would take a pass over all headers |
| A clock for each range, stored with each entry | A new format of files, and ranges split and move |
| **One age, from the monotonic clocks of a few nodes; a resync compares TTLs** | Chosen |

If two voters list a range's changes, they have run since the last cut, so its TTLs ran for the time that any running node measures. Every other range is resynced anyway.
A cut that has no reading in common with the last, as the first of 0.6, makes all slots stale. The age is the existing `Cut.Age`, so readers and merges of 0.5 compute the same TTLs.

Summing a measured difference for each cut would add up its errors, 172,800 times a day. A manifest instead has the offsets of up to eight clocks, which are never adjusted. Snapshots are not opened at one instant,
so TTLs are [computed for the first of them](../bugs/archive/late-round-lengthens-ttls.md), and gain the error of that and 300 ms. With 100 ms, 3 of about 60 runs of the test read a later deadline from another voter after a full stop: voters adopt a deadline only if it is 250 ms earlier.

## Checks

Processes ran on a shared machine with a load average of 60 to 100, once for each figure. The load is 10,000 writes/s to 150,000 keys, on three nodes of 256 MiB.

| check | result |
|---|---|
| First cut of 200 MB behind 80 Mbit/s | 35 and 38 s, and 32 s if the writes go to 1,000 keys. 0.5 had none in 60 s |
| Export of the same to the bucket | 19 and 22 rounds, 197 MiB |
| First cut of 100 MB, while a node and then the coordinator are killed | 23 s, with 114 MB uploaded. After a later resync every version equaled the cluster's |
| Export of 10 MB to a pipe of 1 MB/s; of 60 KB/s | 10 rounds in 14 s; an error that names the destination, after 103 s |
| With no load, an upgrade from 0.5 of each node, and then each worker, beside a follower of 0.5 | Both releases exported after each node. The first coordinator of 0.6 corrected a TTL from 6.3 s too long to 0.4 s, and the follower went on |
| The simulator | No violation in 5,000 seeds. The last 2,000 had 1,377 backups of several rounds and 312 incomplete cuts |

## Cost and what remains

- While a copy runs, the destination takes the changes of the copied slots too. A backup of several rounds is larger, is of an instant near its end, and is read twice in each pass of `import`, which holds a page of each round.
- The changed keys of exports and of an incomplete archive take up to half of a node's free memory, and each save during one pays for an insertion. Changed keys now count against the limit of snapshots.
- If two voters of a range both forget their changes, an export copies that range again. The archive compares its headers.
- An export's open pages, up to 32 MiB, and one part of an upload must be written before the nodes forget their changes. That is minutes at the design load, and about 7 s in the checks above (both computed). A destination that stalls for longer makes it copy again, and fail at the fourth time.
- One slot, and so one tag, must still be read within the life of a snapshot.
- After an outage of a range, or [a gap in the age](../bugs/archive/standby-deadlines-include-an-outage.md), its keys with a TTL are stored again, and appear in the change stream with their old versions.
- An outage of the workers now counts toward `--retention` and `--thin-after`, for as long as the nodes keep their changes, which is 2 hours at most.
- A voter whose round trips are all slow [lengthens its TTLs](../bugs/archive/late-round-lengthens-ttls.md) in later cuts. Clocks of nodes that run at different rates are followed by their median.
- None of this has run at the size of the design load.
