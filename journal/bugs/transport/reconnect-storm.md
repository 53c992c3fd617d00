# One pause started a storm of reconnects

Found by the tester of limits, a model, at `1474bbaf`.

**How it showed.** Three nodes that were short of CPU carried 100 writes/s from 4,000 clients. After one pause of 7 to 12 s they saved nothing for as long as they ran, and clients disconnected 2,000 times a second.

**Cause.** A client closed a connection after 5 s of silence, and gave up a dial after 5 s. A node needed longer than that to accept all clients, so it reached each one after it had left. Neighbors did the same after 2 s.

**Attempts.** The first run of the unchanged build recovered, on faster CPUs than the tester's. It fails at 0.07 CPU. I first meant to send a ping frame, and to grow the backoff; [the decision](../../decisions/connection-storms.md) says why not.

**Fix.** A connection is kept while the peer's kernel acknowledges, and a listener paces its accepts and skips closed sockets. The decision has the costs.

**Tests.** `TestSlowNodesWithManyClientsRecoverFromAPause`, `TestSessionDialsASilentNodeLessAndLessOften`, `TestSessionLeavesAnUnreachableNodeAfterProbeTimeout`, `TestLinkToASilentNeighborLastsLongerWhileThatIsReachable`,
`TestSilentPeerIsReachableUntilItsKernelStopsAcknowledging` and `TestListenerAcceptsFewConnectionsAheadOfItsLoopAndSkipsClosedOnes`.
