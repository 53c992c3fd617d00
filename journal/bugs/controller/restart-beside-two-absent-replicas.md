# A restart beside two dead replicas of five stopped the controller

**Found by** the membership tester, a model, on real processes.

**How it showed.** Two nodes of five are dead and removed from every range. After a clean restart of a third, there is no leader, and half of the keys are unwritable until the override.

**Cause.** The restarted A could have formed a majority with the absent D and E, and have been rolled back since. B and C cannot rule that out.
[Exclusions](refused-connection.md) do so beforehand, but existed only for 3 replicas.

**Failed attempt, reverted.** A, B and C excluded D and E. Each ignored both until one partner had withdrawn or lost its replica, and both partners together attested for D and E.
The tester of exclusions, a model, found two counterexamples on real processes. `544aa63` passes both.

1. C dies, and D and E return and work with A and B. A and B are restored to copies from the time of the exclusion, and start with C, which never saw it end.
   All 200 reads returned old values, and a writer epoch was repeated. The argument had assumed that no partner is rolled back.
2. B starts once without its volume, so A ends the exclusion and works with D and E. A is restored, and starts with C and with B on its volume. An epoch was repeated.
   The argument had taken the loss of a replica as permanent.

**Fix.** The same exclusion, without the two assumptions. The loss of a replica [ends none](running-partner-hides-rollback.md).
A restarted partner attests only once it has been verified itself, and has received a Raft message from a partner.

A works with D or E only after B or C has durably withdrawn, and a replica's state never goes back while it runs. So if both still keep the exclusion after A's start,
every majority that included A also included B or C, whose write counters A has then seen. A must ignore both absent replicas: D could otherwise lead A and E.

Each replica also stores the withdrawals that it knows. Otherwise C waited for `recover` in the first counterexample, although D and E had seen A and B withdraw.

**Cost.** If B and C both fail while D and E are excluded, the return of D and E restores no leader until B or C returns, or until `recover`. Before, D and E needed the override if they had restarted, and nothing if they were only cut off.
The replica's header has three new fields. The wire format is unchanged.

**A wait that is necessary.** A, D and E stop together, before any exclusion, and only A returns. For B, C and A's disk, that equals this history: the three are cut off and commit, and A is then restored to the start of the partition.

**Tests.** `TestReplicaRestartsWhileTwoOfFiveAreDead`, `TestRunningQuorumPeerOfFiveHidesNoRollback` and `TestTwoExcludedReplicasFormNoMajorityUntilAQuorumPeerKnows`.
`TestTwoRestoredReplicasOfFiveFormNoMajorityWithAStaleOne` and `TestReplicaThatRanWithoutItsVolumeHidesNoRollback` are the counterexamples.
