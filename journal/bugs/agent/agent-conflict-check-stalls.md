# Superseded writes stalled the agent

**Found by** the tester of the agent's write order, a model.

**How it showed.** With 100,000 writes queued in an outage, a pool timed out on 16,000 `SET`s and closed, and its client repeated them. 100 unrelated `RKV.SETASYNC` commands then took 0.75 s.

**Cause.** For each conflicting write, `checkConflicts` scanned all incomplete writes twice under the agent's mutex.

**Fix.** The incomplete writes are indexed by key, and the check reads only those of its keys, newest first. The same commands take at most 0.2 s on a loaded machine.

**Cost.** A map entry and an allocation for each key with an incomplete write.

**Tests.** `TestConflictCheckReadsNoUnrelatedWrite`. The tester also found that three mutations of the check passed every test, since four tests recorded only complete writes.
Those now also run with submitted writes. `TestClosedConnectionWaitsForALaterWriteOfAnotherName` and `TestOnlyAWriteThatMayBeAppliedSupersedes` fail for the other two mutations.
