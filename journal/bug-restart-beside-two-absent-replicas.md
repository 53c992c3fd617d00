# Open: a restart beside two dead replicas of five stops the controller

**Found by** the membership tester, a model, on real processes.

**How it shows.** Two nodes of five are dead and removed from every range. After a clean restart of a third, there is no leader, and half of the keys are unwritable until the override.

**Cause.** The restarted A could have formed a majority with the absent D and E, and have been rolled back since. B and C cannot rule that out.
[Exclusions](bug-refused-connection.md) do so beforehand, but exist only for 3 replicas.

**Failed attempt, reverted.** A, B and C excluded D and E. Each ignored both until one partner had withdrawn or lost its replica, and both partners together attested for D and E.
The tester of exclusions, a model, found two counterexamples on real processes. `544aa63` passes both.

1. C dies, and D and E return and work with A and B. A and B are restored to copies from the time of the exclusion, and start with C, which never saw it end.
   All 200 reads returned old values, and a writer epoch was repeated. The argument had assumed that no partner is rolled back.
2. B starts once without its volume, so A ends the exclusion and works with D and E. A is restored, and starts with C and with B on its volume. An epoch was repeated.
   The argument had taken the loss of a replica as permanent.

With or without it, the return of one of three dead replicas restores no majority.

**Not built.** Ending an exclusion only once both partners have withdrawn would cover the first case, but D and E could then not replace a dead B.

**Tests.** `TestReplicaRestartsWhileTwoOfFiveAreDead` is expected to fail.
`TestTwoRestoredReplicasOfFiveFormNoMajorityWithAStaleOne` and `TestReplicaThatRanWithoutItsVolumeHidesNoRollback` are the counterexamples, and fail with the attempt.
