# `status` said that a dead holder runs, and hid the override

**Found by** promisecheck and by the tester of disks, a model, in the first version of [the wait for holders](../replication/old-disk-votes.md).

**How it showed.** After a power loss, nodes waited for a dead one that had no controller replica. `status` said "they run, so check the network between them", and named no remedy.

**Cause.** The command removed every override from the leader's text unless a controller replica was silent. The simulator reads that text before the command changes it.

**Fix.** A wait for missing writes keeps its advice.

**Test.** `TestRangesWaitForADeadNodeAfterAPowerLossUntilTheOverride`, on real processes.
