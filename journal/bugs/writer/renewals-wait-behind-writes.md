# Lease renewals wait behind writes on a slow link (open)

**Found by** the core tester, a model.

**How it showed.** A client on 5 Mbit/s kept 2,000 puts of 10 KB pending, and its writers with leases of 2 s were fenced within 16 s, in all 5 runs. Behind a relay with 50 Mbit/s, the bursts of 20 clients fenced 15 to 20 writers of an idle one, in all 3 runs. With few pending puts the links were as full, and no lease lapsed.

**Cause,** read and not traced. A renewal shares its connection with the writes, at a client and at a relay. The windows follow the load of a node, and nothing bounds them by the time that a link needs for them.

**Not fixed.** A priority at the client alone would leave the relay's queue. Either the outstanding bytes follow the measured delay, or commands get their own connection on both hops.

**Test.** `TestQueuedWritesOnASlowLinkCostNoLease` is expected to fail.
