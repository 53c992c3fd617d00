# `status` did not name nodes on an older release

**Found by** the tester of the operator's tools, a model, on real processes.

**How it showed.** While the last node of `544aa63` led, the upgrade looked finished. After two of three nodes were rolled back too late, `status` blamed the network.

**Cause.** Only a leader on the new release wrote that warning.

**Fix.** Without such a leader, the command probes the leader, and names each node that answered in an older format. My first version named the leader unasked, which was wrong if an older node had forwarded its status. The error of `status --wait` includes the warnings.

**Cost.** None.

**Test.** `TestStatusNamesALeaderOnAnOlderRelease`.
