# Abandoned nodes served old values at each restart

**Found by** the controller tester, a model, on real processes.

**Symptom.** Three abandoned nodes returned under a supervisor, and a fourth stayed off. Each start lived for 2 s, and 2 to 3% of reads had the value from before the recovery, with a lag of a few milliseconds.

**Cause.** Since [an earlier fix](restart-lets-minority-recovery-prevail.md), a node that has met its recovery asks its controller replicas before it exits. It served while it waited for the silent one.

**Fix.** A [suspended](late-leader-stops-recovery.md) node closes the connections of its clients, and refuses new ones with the reason. It still answers operators and nodes.

**Rejected.** Storing the reason for the exit. The first start would still serve, and a node of a majority whose replicas were briefly silent could not start again.

**Limit.** A node serves until it first hears of the recovery, from a neighbor's ring or from the leader.

**Tests.** `TestRestartedAbandonedNodesRefuseClients`, and `TestAbandonedNodeRefusesClientsUntilItExits` in the simulator.
