# One corrupt file stops its ranges after a full stop (open)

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

**Test.** `TestRangesResumeAfterAFullStopThatCorruptsOneDirectory`, expected to fail.
