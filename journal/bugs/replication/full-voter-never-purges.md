# A full voter never purged its tombstones (partly open)

**Found by** the developer of [the fix for full nodes](full-node-misses-deletes.md), a model.

**How it showed.** A voter had missed keys for its full index, and stayed a voter because a second one was full. After nearly all keys were deleted, no voter freed any memory.

**Cause.** A purge needs a full pull and a barrier, which need space for the missed keys. The other voters' purges wait for that pull too.

**Fix.** A full voter purges the tombstones that every other voter has reported as held. A probe of each takes the place of the full pull: it renews the witness, and abandons the batch that may have an older record.
Such a report follows a barrier of its sender, so the other voters have saved all of the tombstone's commit. They keep the tombstone until the full voter has caught up.

The test also showed that gaps of up to 3 MiB counted toward the index's limit, although no sweep closes them. That affects only stores of under 24 MiB, below a node's minimum.

**Cost.** The voter pulls the purged tombstones again, and may fill up with them. Each such round takes about 20 s. A neighbor of wire version 2 prevents these purges.

**Open.** While another voter is down, its removal cannot end, and that suspends purges. It may yet return as a voter with the old value, beside the full one, so a purge could revive the key.
`TestVoterFreesItsFullIndexBesideADeadVoter` is the expected failure. A full voter that restarts also purges nothing until it [votes again](../../../docs/guarantees.md#old-disks).

**Tests.** `TestVoterFreesItsFullIndexAfterDeletes`, `TestFullVoterKeepsATombstoneUntilItsPurgeIsSafe`, `TestFullVoterWitnessesEachTombstoneThatItPurges`.
On real processes, all voters freed 70,000 deleted keys in 67 s, and before the fix none in 2 minutes.
