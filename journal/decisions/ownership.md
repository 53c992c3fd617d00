# Ownership protocol

The problem: a key has one owner, but owners restart, hand players over, and sometimes race. Versions come from the owner's counter,
so a successor must learn every write that its predecessor is ever told is saved.

## Options

| option | why not, or why |
|---|---|
| A leader for each range (Raft) | An election pauses writes: the best measured peer, etcd with a 200 ms election timeout, paused 0.24 s or more. |
| Last version wins, no phase 1 | Two owners can both be told "saved" for one version. |
| One Paxos register for each key, ballot = owner's generation | Chosen. The owner is already the only proposer, a steady write is phase 2 alone, and any voter can take it. |

## The first draft's counterexamples

A randomized model (one key, 4 nodes, 2 writers) and review broke the first draft. What each failure became here:

| failure | rule now |
|---|---|
| A cursor that passed a skipped entry counted as an acknowledgement | Votes are explicit and name a proposal of one epoch. |
| A rejected record was invisible to phase 1 | The voter's newest record travels in its vote. A rejected record still arrives by pull, as pending. |
| "First acceptance saves" was wrong in a joint epoch | No joint epochs: one voter changes at a time. |
| A resync omitted promises and pending records | Pulls and resyncs both carry a key's whole state. |
| A promoted node's old log revived a purged key | A source sends a key's current state, never an old entry. A promotion follows a one-way resync. |
| A replayed reply revived a purged key | A stream applies one batch at a time, and a purge waits for a later drain. |
| A retried create revived a key | A write of unknown outcome moves to a new generation only over the writer's own record. |
| A definite error followed an attempt that was appended | From the first possible append, the only failure is "outcome unknown". |
| Failover by log position went back in time; lag was understated | One barrier serves lag, failover and restart. |
| `Writer.Scan` missed a pending create | Voters check writer epochs too, and the listing includes pending records. |
| An aborted addition lost a write | A joining node votes only in the epoch after its drain. |
| A two-voter range could not replace a lost voter | A copy needs no barrier, and a range may shrink to one voter, which refuses writes. |

## Changes from the written design, and why

- **Phase 1 without a drain.** The design had the origin drain the accepting voter. Putting the voter's newest record in its vote is
  plain Paxos and saves a round trip on every first write.
- **States, not entries.** Sending a key's current state made three rules unnecessary: substituting superseded entries, invalidating
  a learner's old log, and keeping a tombstone until it leaves the retained log.
- **Addition needs no quorum fence.** Every quorum of {A, B, D} contains A or B, and each holds all that {A, B} saved. The joining
  epoch exists only to stop purges while D takes its last look.
- **A saved record does not inherit the floor.** First guess: every new key state inherits it. Then each key that a learner copies
  would get a promise above its source's, the digests would never match, and after promotion every owner would be preempted. A saved
  record proves its own generation legitimate, so only promises and pending records inherit.
- **Writer epochs are one table for each node,** sent at the start of each connection, instead of state for each range.

## A sole owner lost its own key

With 150 ms commits and a flapping link, one writer that deleted and created 2,000 keys got `ErrNotOwner` for up to 152 of them. Its create
had an unknown outcome, and the next phase 1 found a tombstone with a higher version. That was a recovery's copy of the writer's own
earlier delete. It looked the same as "the create was saved, and another owner took and deleted the key", where a retry revives the key.

| option | why not, or why |
|---|---|
| Retry anyway | Revives a key. This is the planted bug `retry-creates-absent-key`. |
| Fail as unknown, but do not mark the key as lost | An asynchronous write of the only writer still fails, and a key that was really lost is created again. |
| Name the deleter in the tombstone | Changes the stored header, and one deleter can delete a key twice. |
| The copy's counter holds the original generation | Chosen. A recovery may use any counter, so nothing stored changes. |

A copy of a tombstone from before the create proves that the create was not saved, since the recovery's phase 1 would have found it. The cost
is a long counter, 10^18 plus the generation, in the version of a recovered tombstone.

One case stays unknown: the create's only copy is lost, and a purge raises its slot's floor meanwhile. The key stays writable then.
The age of the write would decide it, because a purge takes 10 s, but that would make safety depend on a clock.

## A conditional open under retries

`IfEpoch` is a compare-and-set on the name's epoch in the controller. The client hedges an open, and a node repeats it to each new leader.
A duplicate used to waste an epoch harmlessly. With a condition it would refuse its own caller, and a duplicate of an earlier plain open would
move the name past its live writer. Each open therefore has a random ID, and the controller keeps the epochs of the last 4,096 IDs. One ID
for each name was not enough: a late duplicate of the predecessor's open would still have advanced the name.

## Remembering lost keys

A writer keeps a hash of each evicted key that it has owned, so that `Put` does not create a key that another owner took and deleted. It is not told of
a forced acquisition, so it kept those hashes for ever. No bounded memory can keep the rule for every key. A Bloom filter would refuse new keys,
and a fixed number of hashes would drop the rule for keys that the writer still owns. Instead, when the set has doubled, the writer lists its
name's keys through the owner index, and forgets the rest one sweep later. After 100,000 such keys with a cache of 1,000, the heap had grown by 2 bytes for each.

## Own expiry, or another owner's delete

[A later rule](../bugs/writer/sold-key-returns.md) keeps the gap, and replaces the rest of this section.

Both leave a key absent, and after 10 s a purge leaves no record of which it was. The writer had one flag, "was owned", which a TTL cleared. So a seller
created a listing again that a buyer had taken and deleted. And a put of unknown outcome left the flag set although it had a TTL, so the only writer was refused for good.

| option | why not, or why |
|---|---|
| Decide by the tombstone's expiry ID | No answer after the purge, which a partition of 10 s reaches. It also refuses a lock that expired and that another writer then took and deleted |
| Keep such tombstones while their writer lives | One for each sale or each expiry, without a bound, and a new field on disk |
| Nodes tell an owner that its key was taken | Lost exactly when the owner is cut off |
| The writer's claim ends at the earliest deadline of what it has sent | The first fix, up to `46ee4b1`. A key that was taken, deleted and purged was created again by a write after its deadline. It also needed the voters' deadlines of an acquired key, and refused the owner if those differed by over 10 s |
| A taker's tombstone stays until the old deadline and a margin | Only moves that window, and the deadline would have to follow the key through every later put |
| A hidden key for each sale, owned by the seller and written in one commit with the take | Exact, but it doubles a forced group past the limit of a commit, needs a key in the same slot that no credential covers, and stays until a crashed seller is opened again. Not built |
| **A forced acquisition skips 10,000 generations** | Chosen. The generation is the one field that every later record, every release of the client, and the floor after a purge already carry |

The origin of a forced phase 1 promises a generation that far above the record of a running owner. A claim with a TTL is lost exactly if the key's generation has risen by that much,
unless the tombstone has the ID of the writer's own value. No clock takes part, so a sold key is never created again, however long its seller was away. An adoption leaves no gap, since its old owner is fenced.

- I first let the taker round up to a multiple of the gap, which needs no knowledge of the record. But ordinary generations cross such a boundary too, and a contended lock would then be refused once in a few thousand turns.
- The gap is small because a recovery's copy of a grouped record stores its distance from the original in 30 bits.
- Keys without a TTL get the gap too. Their owner may have sent a TTL whose outcome is unknown, and which the taker's quorum lacks.

A floor belongs to a slot, so after a purge the gap of a sold key also covers its expired neighbors. The writer therefore reads a key's header 4 s after its deadline, in batches,
and ends the claim while the tombstone of the expiry exists. That also frees its memory of expired keys. A wrong deadline only makes the read miss.

On three real nodes, a seller put 4,000 listings with a TTL of 8 s, eight to a slot, and a buyer took and deleted every other one. After 45 s all were purged. No sold key was created again, and no expired one was refused.

A review found that the gap also outlives an expiry of the key itself: another writer creates the key again, and a third takes it by force, all before the first one's read. The first is then refused, as
if it had sold the key. Retries of a forced phase 1 take generations too, so the distance cannot tell the two apart.

A second case is undecidable in bounded memory: the writer reaches no voter for the whole life of that tombstone, and another key of the same slot was taken by force, deleted and purged since its last write.
Deciding it needs a record for each expiry or sale for as long as the writer stays away. The writer then takes the safe side, and `Put` asks for an `Acquire`. A node of the last release leaves no gap, so a mixed cluster can behave as that release does.

## A refused group acquisition

Each member ran phase 1 by itself. A node refuses an owned member without a promise, but an absent one got its promise, and so preempted the owner's release of the same
group, again with every retry. With 2 ms flushes the release failed after 10 s. It now takes 20 to 24 ms, against 12 to 26 ms for a group with no absent key.

| option | why not, or why |
|---|---|
| Remember the member that was refused, and try it first | The first attempt still preempts |
| Run the members' phase 1 in turn | An absent member may come first, and it costs a sync for each |
| A plain read first | It sends every value twice |
| **Read the headers first** | Chosen. One round trip with no disk. It is only a hint for the order, so it needs no barrier and may be stale |

A node also no longer starts phase 1 over another writer's pending release or acquisition. It waits for a barrier, which settles that.

## One unavailable range

`Scan` and `Adopt` listed every range before they yielded a key. With 7 of 8 ranges up they now yield 178 of 200 keys, where they yielded none.

| option | why not, or why |
|---|---|
| Wait for the whole timeout, then yield the rest in order | Every zone starts 10 s late |
| Give up on a range after a second | A short outage, which a scan used to outlast, becomes an error |
| **Yield the others after a second, and then wait for the late range** | Chosen. Only its keys leave the order, and keys with one tag stay together |

A range can also list its keys and not save them, so the acquisitions follow the same rule. A range counts as late only if another has overtaken it, or slow disks would reorder every scan.

## The window of a scan

`Writer.Scan` of 100,000 keys took over 7 s with the client half idle. Listing was 0.2 s of that. The rest was 390 windows of 256 keys, each of two round trips with an fsync.
Values of 200 bytes, 3 nodes on one machine at a load average of 50 on 32 cores, three alternating runs:

| window | scan, s | CPU of the nodes, s | median of the same writer's puts meanwhile, ms |
|---|---|---|---|
| 256 | 7.3 to 7.8 | 7.0 to 7.9 | 8 |
| 1,024 | 2.7 to 3.6 | 4.4 to 4.9 | 10 to 12 |
| **2,048** | 2.0 to 2.6 | 3.7 to 4.5 | 14 to 17 |
| 4,096 | 1.7 to 2.5 | 3.4 to 4.5 | 20 to 24 |

Writing those keys took 2.2 s, so a scan now costs what its writes cost. Going lower needs a scan that acquires nothing, which would give up its guarantee.

Raising the constant alone would let a window that small values had widened meet 2,048 values of 1 MiB. A listing therefore reports its largest value, and the window passes 256 only as far as
`MaxPendingBytes` holds values of that size.
