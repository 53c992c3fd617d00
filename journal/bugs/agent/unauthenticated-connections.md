# Connections without a credential filled a port

**Found by** the tester of known issues, a model.

**How it showed.** Silent connections held every slot of an agent with a password, without a time limit. 256 keep-alive requests without a certificate made a node's liveness probe time out.

**Cause.** Each listener counted all connections alike, and refused or queued the newest.

**Fix.** `connlimit` gives the agent, the HTTP port and the cluster port one rule: at the limit, a new connection replaces the oldest that has not authenticated. An HTTP connection counts as authenticated only during a request for a path that needs a credential.

**Rejected.** A deadline for `AUTH`: a peer that reconnects at the deadline still holds every slot.

**Cost.** At its limit the HTTP port closes an idle connection, or refuses the new one, which used to wait.

**Tests.** `TestAgentLimits/silent_connections`, `TestIdleConnectionsDoNotBlockHealth`, `TestSilentPeersDoNotHoldTheLimit`.
