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
