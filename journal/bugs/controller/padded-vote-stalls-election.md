# A padded request for a vote stalled the sender's own vote

**Found by** the tester of the controller, a model, on real processes.

**How it showed.** One follower of three lost its large outgoing packets, and the leader stopped. There was no leader for 22 s, and for over 42 s.

**Cause.** The follower's [padded](leader-loses-large-packets.md) request stalled the connection on which it also had to answer the other candidate.

**Fix.** A replica that hears from a peer closes its connection to it if a request for a vote has had no response for a third of an election timeout.

**Cost.** One new connection for each request that a running peer ignores.

**Test.** `TestNodeWhoseLargePacketsAreLostCountsTowardAMajority`.
