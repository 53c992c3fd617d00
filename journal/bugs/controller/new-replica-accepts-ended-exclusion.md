# A new controller replica accepted an exclusion that had ended

**Found by** the tester of the controller's fixes, a model.

**How it showed.** A and B excluded C. B's disk hung, C returned, and `leave` moved A's replica to D. After a restart of C, C and D elected no leader until B's disk worked.

**Cause.** B still published the exclusion. D accepted it, and B, which had not applied the group change, never echoed D's withdrawal.

**Fix.** A replica accepts no exclusion whose number the excluded replica has already ended. Declining an exclusion attests to nothing, so it cannot hide a rollback. The rule needs D to have received C's state.

**Test.** `TestNewReplicaAcceptsNoEndedExclusion`.
