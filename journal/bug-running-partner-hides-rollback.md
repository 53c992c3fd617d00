# A partner that kept running attests to a restored disk (open)

**Found by** the tester of attestations, a model, on real processes. `544aa63` has no exclusions, and passes this case.

**How it shows.** A and B exclude C, and A's directory is copied. B is cut off. A and C go on by the override, save 200 writes, and stop. A is restored, and the partition ends.
All 200 reads were old, and an epoch repeated. An empty node at B's address instead of the override repeats an epoch too.

**Cause.** `overrideExclusion` and `checkForLostDisk` end A's exclusion without B. [The last fix](bug-exclusion-outlives-full-stop.md) distrusts only a B that has restarted.

**Not fixed.** Two designs are untried. B could stop attesting after a pause, or once A is silent without refusing connections; a reboot of A's machine would then wait, and a rejecting firewall would still pass.
Removing exclusions is safe, but every restart beside a dead replica of three would then need the override.

The same tester found two restarts that wait because no exclusion exists yet: beside two silent nodes of four, and just after the override.

**Tests.** `TestPartitionedPartnerHidesNoRollback`, `TestReplicaRestartsBesideTwoSilentNodesOfFour` and `TestReplicaRestartsJustAfterTheOverride`, all expected to fail.
