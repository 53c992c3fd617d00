# One corrupt file stops its ranges after a full stop (partly open)

**Found by** the tester of restarts, a model, on real processes.

**How it shows.** All nodes stop cleanly, and one bit flips in one node's checkpoint. After the start its ranges refuse writes until the override, although two intact replicas run. `544aa63` resumed.

**Cause.** The other two wait for it as a [holder](old-disk-votes.md). At first that happened only if the damage hid the node's identity.

**Not fixed.** Going on without that holder [lost saved writes](../operations/corrupt-holder-counts-as-lost.md), so the wait now follows any damage. A clean stop is no evidence, since a snapshot may be from an earlier one.
`status` now says that the directory may be corrupt, and that only an intact one ends the wait.

**Why the wait is necessary.** A and C have the same disks in these two histories:

1. All three stop, and B's directory is damaged.
2. A and B save a write that C has not yet received, and all three stop. A's disk loses that write, and B's directory is damaged.

Going on from A and C in 1 loses an acknowledged write silently in 2. Only B's directory can tell them apart, and it cannot if the damage covers the end of its log or its identity.

**Not built.** If only a value is damaged, B's keys and versions are whole, and would show that A and C lack nothing. That needs a store that proves the extent of its damage,
and a node that answers for a disk that it has given up.

**Fixed in 0.5: values.** A corrupt value in a sealed segment cost one key, but one in the active segment made its commit invalid, and so the directory damaged. A commit's operations now have a checksum of their own, in six spare bytes.
The replay applies such a commit once the frames that directly follow it show that it was durable. Without "directly", a torn commit could stand in for its successor of the same number whose header is corrupt.
`TestRangesResumeAfterAFullStopThatCorruptsOneValue` and `TestCorruptValueInTheLastSegmentCostsOneKeyUnlessItMayBeTorn` check it.

**Why the rest is no limit.** The proof above covers only the end of the log. The likeliest damage is to a checkpoint, the largest file without a second copy. A parity frame would repair one bad frame of it,
and a node could serve pulls from cursors past its damage before it gives up its disk. Neither was built: it takes bit rot since the last scrub and a full stop, and one lossless command ends the wait.

**Test.** `TestRangesResumeAfterAFullStopThatCorruptsOneDirectory`, expected to fail.
