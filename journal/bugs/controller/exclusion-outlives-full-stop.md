# After a full stop, an ended exclusion attested to a restored disk

**Found by** the tester of exclusions, a model, as a lead. A developer, a model, showed it on three real processes.

**How it showed.** A and B have [excluded](refused-connection.md) C, and A's directory is copied. B starts once without its volume, so A ends the exclusion and works with C.
All stop. A is restored, and starts with B on its volume. `OpenWriter` repeated an epoch.
With A and B both restored to the time of the exclusion, 200 of 200 reads also returned old values. `544aa63` waits in both cases.

**Cause.** B's disk counted as proof that the exclusion was still in force. It has no record of what happened while B ran on another directory.

**Fix.** A restarted replica publishes an exclusion in force only after a fresh Raft message from its partner. Only a verified replica sends one, with write counters that are not rolled back.
So a replica that kept running still attests to its partner, and two restarted ones do not attest to each other.

**Failed attempt.** Keeping the exclusion when the partner runs without its replica. One lost disk then needed the override although all nodes ran, which failed `TestRandomFaults` and the simulator. It would also miss the second case. A [later bug](running-partner-hides-rollback.md) made it necessary as well.

**Cost.** After a stop of both, they [wait for C or the override](small-cluster-restart.md), as in `544aa63`. Their disks are the same as in the two cases above, so no rule can tell them apart.

**Test.** `TestReplicaThatRanWithoutItsVolumeHidesNoRollback`.
