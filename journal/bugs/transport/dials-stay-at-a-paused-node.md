# Two kinds of dial stayed at a paused node for too long

Found by the tester of leases, a model, by reading the code. Both were then reproduced in the simulator.

**How it showed.** A new client whose load balancer dropped a paused node after 6 s could wait 21 s for its ring. A renewal link that dialed a paused node was unusable for 30 s, so renewals went behind the client's writes.

**Cause.** [A dial lasts 30 s](../../decisions/connection-storms.md) once a kernel has accepted it. Discovery added further dials only after 1, 4 and 16 s. A renewal link counted as overdue only after it had sent a renewal.

**Fix.** Discovery doubles its wait. A renewal link leaves a suspected node if its dial has lasted one interval, and another node is not suspected.

**Cost.** A client without a ring dials a silent address 5 times in 30 s, instead of 4.

**Tests.** `TestDiscoveryLeavesAPausedNodeWithinTwiceTheTimeOfItsLoadBalancer` and `TestRenewalLinkLeavesANodeThatPausesBeforeItAcceptsTheDial`.
