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
