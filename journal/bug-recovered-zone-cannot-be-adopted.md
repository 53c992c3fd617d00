# After `recover`, `Adopt` refused the only epoch that watches reported (partly open)

**Found by** the controller tester, a model, on real processes. It was a regression of [the check of lost epochs](bug-recover-loses-confirmed-open.md).

**How it showed.** The surviving replica had missed an adoption. `WatchWriters` reported the epoch as lapsed, but `Adopt` refused it, so 7 of 20 keys stayed with the dead name.

**Cause.** `checkLostEpochs` took the adoption's fence for a later epoch, and left the table as it was.

**Fix.** When it refuses the adoption of a leased or lapsed name, the leader asks the nodes whether a writer has announced the fence's epoch. If none has, it enters the epoch before the fence with a lease of 1 ms.
Watches then report that lapse, and its adoption covers all earlier epochs. The lapse raises no fence, and the adoption repeats the query.

**Rejected on paper.** Accepting the outdated epoch would omit the keys of a lost later one. A lease for the fence's own epoch could fence a running writer that has none.

**Cost and limits.** The first `Adopt` still fails, and now waits for the query. Watches report the name as alive until the next lease check.
The query misses a running writer that has reached no running member since its open, so the reported epoch's adoption would fence it.

**Tests.** `TestNameWhoseAdoptionARecoveryLostCanBeAdopted`, `TestRefusedAdoptionOffersNoEpochThatFencesARunningWriter`.

**Open.** If the recovery lost an open whose writer then died, watches keep the earlier epoch. `Adopt` accepts the epoch that its error names.
No fix was tried: the fence does not tell whether that writer had a lease, or still runs. The expected failure is `TestReportedEpochCanBeAdoptedAfterARecoveryLostAnOpen`.
