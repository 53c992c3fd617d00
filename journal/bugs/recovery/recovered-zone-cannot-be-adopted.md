# After `recover`, `Adopt` refused the only epoch that watches reported

**Found by** the controller tester, a model, on real processes. It was a regression of [the check of lost epochs](recover-loses-confirmed-open.md).

**How it showed.** The surviving replica had missed an adoption. `WatchWriters` reported the epoch as lapsed, but `Adopt` refused it, so 7 of 20 keys stayed with the dead name.

**Cause.** `checkLostEpochs` took the adoption's fence for a later epoch, and left the table as it was.

**Fix.** [The writer history](recover-loses-ends-of-names.md) restores the adoption, or a lost open with its lease, which then lapses.
If only the fence has survived, a refused adoption enters the fence as the name's open epoch, without a lease. Watches report that epoch, and its adoption covers all earlier ones. A running writer restores its lease with its next renewal.

**Failed attempt.** The first fix entered the epoch before the fence as lapsed, unless a writer had announced the fence. A running writer that had reached no running member was then fenced by the adoption of the reported epoch.
And if the writer had announced its epoch and died, watches kept an epoch that `Adopt` refused.

**Rejected on paper.** Accepting the outdated epoch would omit the keys of a lost later one. A lease for the fence's own epoch could fence a running writer that has none.

**Cost.** Where only the fence has survived, the first `Adopt` fails, and a dead name then counts as alive. So a supervisor that waits for a lapse does not adopt it, and an operator must.

**Tests.** `TestEpochThatNoSurvivingReplicaReceivedLapsesAndCanBeAdopted`, `TestReportedEpochCanBeAdoptedAfterARecoveryLostAnOpen`, `TestRefusedAdoptionOffersNoEpochThatFencesARunningWriter`.
