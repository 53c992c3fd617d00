# An open connection outlived its authority

**Found by** the relay tester, a model, on 0.5.

**How it showed.** After the manual's rotation, a withdrawn client still read and wrote through a relay. The last step restarted nodes and agents, and the nodes saw only the relay's new credential.

**Cause.** A peer's certificate was verified once, in the handshake. Only its expiry or a restart ended the connection, on every kind of port.

**Fix.** While a credential has open connections, its file is read every second. After a change, each peer's certificate is verified again, and the connections that fail end.
That covers dialed and accepted connections, bulk connections, the agent's clients and HTTP. The rotation has lost its restarts.
The handshake's own callback registers the connection, through its context, so no constructor of a network can forget it, and the identity that was presented is known exactly.

The connection ends without a `Refusal`. That would tell a peer not to retry, and most peers already have a new credential.

**Cost.** One read of a small file each second, and one more verification for each new connection, off the loop. Step 3 of a rotation ends all of a process's old connections at once, so the manual says to take it one machine at a time. Neither was measured.

**Tests.** `TestRotationCutsOffOnlyWithdrawnClients`, `TestEitherSideEndsAConnectionOfARemovedAuthority`, `TestAgentEndsOnlyTheConnectionsOfARemovedAuthority`, `TestOpenHTTPConnectionEndsWithItsAuthority`.
