# Controller replicas of two builds applied withdrawals differently (partly open)

**Found by** the writer tester, a model, from the code. A unit test confirmed it; it was not shown on real processes. The fix of [overlapping failed opens](overlapping-failed-opens-hide-a-lapse.md) caused it.

**How it showed.** After the same entries, a name was lapsed at one replica and closed at one with the rules of `36fdf8d`. A full table evicts closed names first, so the replicas could then disagree on which names exist, and on later epochs.
Replicas of `544aa63` are not affected: the rule needs format version 4.

**Cause.** The new rule changed `State` and `WasAbandoned` without a new format version.

**Fix.** Both fields follow the earlier rules again. The corrected state is a field of its own, `RestoredState`, which decides only what watches report.

**Cost.** A replica that applied the entries under an earlier build, or got its snapshot from one, reports that build's result until the name is opened again. Eviction ignores the corrected state.
The tester of key floors and opens, a model, showed that on real processes: after about 1,900 overlapping failed opens, 27 of 490 names changed state with the leader.
It stays open, since a replica of `36fdf8d` cannot store the correction, and no format version tells it from a current one. `TestEarlierReplicaReportsTheSameStateAfterTwoFailedOpens` is expected to fail.

**Two gaps.** The same tester showed two gaps on real processes. In both, the later of two failed opens is withdrawn first, while the earlier one still looks like a running writer.
A closed name is then reported as lapsed if the earlier open had a lease. A lapsed name is reported as closed and then as lapsed, and an earlier client drops the second event.
A correction under a new epoch would reach every watcher, but was not built: it needs two entries, shows the name alive between them, fails a rescuer's `Adopt` of the reported epoch, and cannot undo an adoption.

**Tests.** `TestWithdrawalsKeepTheTablesOfEarlierReplicasEqual`.

## The later open is withdrawn first (partly open)

**Fix.** If the state that a withdrawal or a tool's close restores depends on an earlier epoch that was still open, the leader reports the name as alive for up to 3 s more.
A withdrawal of that earlier open within this time decides the state. Entries and fences are applied at once, as before, and earlier replicas keep the same table.
On five real processes with two paused, a closed name ended as lapsed in 4 of 6 rounds before the fix, and in none of 6 after it.

**Cost.** After a failed open or a forced command has fenced a running writer, watchers may see the end 3 s later. The withdrawal entry and the recent opens each have a new optional field.

**Tests.** `TestTwoFailedOpensLeaveAClosedNameClosed` and `TestEarlierWatcherSeesALapseAfterTwoFailedOpens`.

**Open.** The earlier withdrawal may come after those 3 s, or after a change of leader. Until it does, its client looks like a writer that has crashed, so a longer wait would delay real takeovers.
`TestLateWithdrawalLeavesAClosedNameClosed` and `TestEarlierWatcherSeesALapseAfterALateWithdrawal` are expected to fail.
