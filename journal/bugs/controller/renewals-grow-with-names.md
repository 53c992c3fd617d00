# Leases of 2 s stalled a cluster near 30,000 names

**Found by** the limits tester, a model: 500 clients opened 100,000 leased names at 5 nodes, with no fault. The opens stalled, and the controller held elections.

**Cause.** Each writer sent its own JSON command four times in a lease, through a random node to the leader's loop: 200,000 a second at the target. A late one was repeated every sixteenth of the lease.

**Fix.** A client renews all its writers in one message, a node forwards those of all its clients in one, and repeats back off. [The decision](../../decisions/lease-renewals.md) has the rules and their costs.

**A wrong step.** The renewals' own connection outlives a recovery, so the first version told a writer that it was fenced before the ring could tell it that the cluster was recovered.
`TestRecoveryEndsEveryWriterAndServesOnlyToolsUntilResume` showed that. The leader now answers such an epoch as unknown.

**Tests.** `TestRenewalsOfAClientDoNotGrowWithItsWriters`, and `TestManyLeasesOutlastAPauseOfAllNodesAndTheLossOfTheLeader`, whose clients sent 29,435 renewals in one lease before, and now send 800.
The tester's script opens all 100,000 names, with no election and no fenced writer.
