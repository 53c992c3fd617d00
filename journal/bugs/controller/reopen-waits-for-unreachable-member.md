# After `recover`, `IfEpoch` waited for a member that accepts no connection

**Found by** the controller tester, a model, on real processes. It was a regression of [the check of lost epochs](../recovery/recover-loses-confirmed-open.md).

**How it showed.** One member of five dropped new connections, and the reopening of a stopped zone timed out after 20 s.

**Cause.** `querySuccessor` connected to every member that sends heartbeats.

**Rejected on paper.** Skipping that member: after a recovery it may be the only one to which a successor has announced its epoch, so an outdated epoch could fence a running writer.

**Fix.** The leader asks in the member's own session, and connects to it only after half a heartbeat interval without a reply.

**Cost.** A member of an earlier release ignores that request. It delays the query by 0.5 s, and still blocks it while it accepts no connection.

**Test.** `TestConditionalOpenAfterARecoveryEndsBesideAnUnreachableMember`.
