# Controller replicas of two builds applied withdrawals differently

**Found by** the writer tester, a model, from the code. A unit test confirmed it; it was not shown on real processes. The fix of [overlapping failed opens](bug-overlapping-failed-opens-hide-a-lapse.md) caused it.

**How it showed.** After the same entries, a name was lapsed at one replica and closed at one with the rules of `36fdf8d`. A full table evicts closed names first, so the replicas could then disagree on which names exist, and on later epochs.
Replicas of `544aa63` are not affected: the rule needs format version 4.

**Cause.** The new rule changed `State` and `WasAbandoned` without a new format version.

**Fix.** Both fields follow the earlier rules again. The corrected state is a field of its own, `RestoredState`, which decides only what watches report.

**Cost.** A replica that applied the entries under an earlier build, or got its snapshot from one, reports that build's result until the name is opened again. Eviction ignores the corrected state.

**Still open.** The same tester showed two gaps on real processes. In both, the later of two failed opens is withdrawn first, while the earlier one still looks like a running writer.
A closed name is then reported as lapsed if the earlier open had a lease. A lapsed name is reported as closed and then as lapsed, and an earlier client drops the second event.
A correction under a new epoch would reach every watcher, but was not built: it needs two entries, shows the name alive between them, fails a rescuer's `Adopt` of the reported epoch, and cannot undo an adoption.

**Tests.** `TestWithdrawalsKeepTheTablesOfEarlierReplicasEqual`. `TestTwoFailedOpensLeaveAClosedNameClosed` and `TestEarlierWatcherSeesALapseAfterTwoFailedOpens` are expected to fail.
