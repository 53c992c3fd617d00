# After `recover`, `IfEpoch` waits for a member that accepts no connection (open)

**Found by** the controller tester, a model, on real processes. It is a regression of [the check of lost epochs](bug-recover-loses-confirmed-open.md).

**How it showed.** One member of five dropped new connections, and the reopening of a stopped zone timed out after 20 s.

**Cause.** `querySuccessor` connects to every member that sends heartbeats.

**Rejected on paper.** Skipping that member: after a recovery it may be the only one to which a successor has announced its epoch, so an outdated epoch could fence a running writer.

**Not attempted.** Asking over the member's own connection to the leader, which needs a new message.

**Test.** `TestConditionalOpenAfterARecoveryEndsBesideAnUnreachableMember` is expected to fail.
