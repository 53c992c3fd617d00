# A client behind a load balancer stayed with a paused relay for 30 s

**Found by** the lease tester, a model: with two relays behind one address, the pause of one stalled about one client in eight for 30 s, although the balancer dropped it within 2 s.

**Cause.** A client has two links to an only address. The balancer led both to the paused relay, and each waited for its timeout, which is long while a kernel acknowledges.

**Fix.** While the relay in use does not answer, the client ends the other dial of an only address once that has stalled, as it does for the last of many addresses. The wait doubles with each failure.

**Cost.** A few more dials of an only relay that is paused.

**Test.** `TestAClientLeavesAPausedRelayOnceItsLoadBalancerDoes`.
