# Backups as a consistent cut

## The problem

The first export paged through the ring, with a barrier before each page. Each key was recent, but keys were from different times.
A backup taken during the client guide's trade protocol had a wrong sum of gold in about 180 of 200 pairs. The required property:
if a backup has write B, it has every write that was saved before B was issued, or a newer write to that key.

The order "saved before issued" passes through channels that the store cannot see, and no clock is trusted. So some action must be
delayed around the cut: a marker protocol alone, as Chandy and Lamport's, orders only what travels on its own channels.

## Options

These were compared on paper; only the last was built.

| option | why not |
|---|---|
| A cut number in every write and acknowledgement | Plain writes pay for it, and it misses an order that runs from one client to another outside the store |
| Copy without a cut, then replay the logs up to a cut at the end | Nodes keep nothing, but the one exporter must outrun the whole cluster's writes (450 to 1,500 MB/s at the design load), and the last step needs a snapshot anyway |
| Hold acknowledgements, run a barrier, snapshot one voter | Views and plain reads also tell that a write is saved, so all of them must be held. The barrier is inside the hold, and after a failure it waits 100 to 300 ms for recovery. A node that the exporter cannot reach goes on acknowledging |
| Hold each node's input, snapshot its acceptor state, read a quorum | Chosen. The hold is one round trip with no barrier or fsync in it, nodes that do not answer need no treatment, and replication has no hook |

The price is a second listing of headers for each page, and that a range needs two of its three snapshots until the end. Snapshots
are in memory, so a rolling restart makes an export start over.

## Wrong guesses

- I first took the snapshot when the hold begins. A held node still acts on its disk's completions: a recovery can then append a
  value that it learned just before, and another voter exposes it. With the snapshot at the end of the hold, every record in it
  arrived before the hold, and every record saved during the hold is in it.
- I first held messages only in the node's handler. Connections that the replica dials have a handler of their own, so the gate also wraps its network.
- A key's last entry number seemed to tell, at no memory, whether it was created after the snapshot. The index keeps only 32 bits of it,
  so a key unchanged for 2^32 entries could have been left out silently. The snapshot records created keys too.
- A value that is pending at the snapshot may be only in the cache, and leave it when overwritten. The snapshot is read only after one sync.

## Cost

With no export, a node pays one nil check for each message and one length check for each change of a key. During one, a change costs a
search in a B-tree, and the first change of a key an insertion. The old value is not copied: its segment is kept from reuse.

A pending record that one of three snapshots has is in the cut or not, depending on the two voters that a page was read from. Both are
consistent for single keys. Keys that must change together have to be read from the same two voters.

## Measurements

`variants/peak-backup.json` with `--storage-nodes 3`: 8,500 writes/s and 1.4 GB on each node. Nodes, clients, the export and its file
shared one 8-vCPU virtual machine and one disk, with 0 to 7% of steal time. Visible p99 without an export was 6 to 19 ms. The first two rows
alternated in 20 s runs, and the last two in 26 s runs.

| version | worst second's visible p99 during the export, ms | export, s |
|---|---|---|
| One stream, no cut | 74, 171, 60 | 16.0, 14.1, 16.8 |
| The cut | 209, 277, 93 | 11.1, 12.7, 15.6 |
| The cut | 287, 258, 224 | 13.3, 13.2, 15.3 |
| The cut, and a sync every 4 MiB | 59, 57, 40 | 12.6, 14.6, 12.7 |

I suspected the hold, but its second was no worse than the others. The worst second was the last: one `fsync` of the whole file stalled the
nodes' commits. The three runs under 100 ms in the first two rows are those whose export outlasted the load. With one range and one disk,
reading in parallel gains little; its gain on separate machines was not measured.

12,000 simulator seeds completed 18,785 backups with no violation. The planted bug "omit pending records" survived 3,000 seeds, and "hold no
input" and "ignore dialed connections" were caught only by a directed test, with a chain of writes and a delayed coordinator. The random workload rarely
puts two dependent writes inside a hold. A longer run found that an export retried for ever when its only copy of an overwritten value was corrupt.

## Adoptions

An adoption changes no record, so a cut in the middle of one had some keys of a player under each name, and a backup has no table of adoptions. Storing the table needs a
new format. Instead `export` reads it after the cut, and writes the adopter's name. Any later table also gives whole owners, as long as all pages use the same one. So the ID in a partial
file is the cut's ID combined with a digest of the table, and an export that resumes after another adoption starts over.

Without a controller leader for 10 s the export goes on, with a warning. Refusing would deny a backup to the cluster that needs it most.

## A range that cannot decide its commits

Every attempt paused all commits for 2 s, waiting for intents that two cut-off voters could not decide. Commits to healthy ranges fell by 96%. A backoff between attempts would have left
the 2 s pauses. Each node now first shows, without a pause, that its present intents get decided, and omits a range in which one stays for 2 s. In the same outage, healthy ranges
saved 6,625 commits in 15 s during the export and 6,354 before it, with a slowest of 22 ms.

## An export under load, at commit 64074c6

Under 8,500 writes/s, an export of 1.4 GB took 12.6 to 14.6 s in three runs, and visible p99 in its worst second was 40 to 59 ms, against 11 to 15 ms outside it.
Three nodes, the clients and the export shared one 8-vCPU virtual machine and its disk (`workloads/variants/peak-backup.json`, `--storage-nodes 3 --duration 26`).
