# Live writers were fenced because their renewals waited behind writes

**Found by** the core tester, a model: idle writers with a lease of 2 s were fenced while their client had 20 MB of puts queued on a slow uplink, or while other clients filled their relay's.

**Cause.** A renewal shared its connection, and a relay's connection to the node, with the writes. A queue that grew by more than the lease separated two renewals by as much, and every hedge met another such queue.

**Fix.** A client with a lease has one more connection, which carries only renewals, and a relay passes those on connections of their own. [The decision](../../decisions/lease-renewals.md) lists the other options.

**Cost.** One connection for each such client, at a node or a relay, and up to one more from each relay to each node.

**Tests.** `TestQueuedWritesOnASlowLinkCostNoLease` and `TestQueuedWritesCostNoLeaseThroughARelay`. Both scripts of the tester, at 5 and 50 Mbit/s, now end with 0 of 20 writers fenced.

**Open.** The tester of the second fixes, a model, cut one node off from the leader behind such a backlog, and 2 to 6 of 20 live leases lapsed. That node still answers, so the link never leaves it. Leaving after one interval of refusals would make every client redial in each long election, and was not tried. `TestRenewalsLeaveANodeWithoutALeaderBehindABacklog` shows it.
