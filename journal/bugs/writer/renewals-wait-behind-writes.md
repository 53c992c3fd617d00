# Live writers were fenced because their renewals waited behind writes

**Found by** the core tester, a model: idle writers with a lease of 2 s were fenced while their client had 20 MB of puts queued on a slow uplink, or while other clients filled their relay's.

**Cause.** A renewal shared its connection, and a relay's connection to the node, with the writes. A queue that grew by more than the lease separated two renewals by as much, and every hedge met another such queue.

**Fix.** A client with a lease has one more connection, which carries only renewals, and a relay passes those on connections of their own. [The decision](../../decisions/lease-renewals.md) lists the other options.

**Cost.** One connection for each such client, at a node or a relay, and up to one more from each relay to each node.

**Tests.** `TestQueuedWritesOnASlowLinkCostNoLease` and `TestQueuedWritesCostNoLeaseThroughARelay`. Both scripts of the tester, at 5 and 50 Mbit/s, now end with 0 of 20 writers fenced.

**A node without a leader.** The tester of the second fixes, a model, cut one node off from the leader behind such a backlog, and 2 to 6 of 20 live leases lapsed. That node still answered the link's probes, so the link never left it.
Its refusals are no signal either: it notices the loss of the leader too late for a lease of 2 s. The link now moves after one interval without the leader's answer, to a node that it has not tried. That time doubles with each move, and the probes are deleted.
So every client with a lease redials in an election or a stall of the leader: once after a quarter of the lease, and at most 7 times in a minute with a lease of 2 s.
`TestRenewalsLeaveANodeWithoutALeaderBehindABacklog` shows the fix. `TestRenewalLinkIsRedialedRarelyWithoutALeader` replaces a test that allowed no redial while a node answered probes, which was this bug.
