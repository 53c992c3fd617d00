# Refused watches kept a view from reconciling

**Found by** the tester of expiry, a model, with a view that tombstones had filled. Its fixer, a model, noted that live keys can do the same.

**How it showed.** In the simulator, writes took a view past `MaxBytes`, and its stream ended. It then got a commit and refused a watch every 10 ms. Its lag was 3.1 s after 3 s.

**Cause.** Each refusal restarted every stream with staged records, to free those of the refused watch. A reconcile stages all commits, also those of loaded watches, which the next stream only sends again.

**Partial fix.** A refusal restarts streams only if their staged records outside the loaded watches exceed a sixteenth of `MaxBytes`, or if an update is arriving in parts.

**Rejected.** Removing single records from the stage: a record shares its memory with its key in the stage's index.

**Cost.** Until a reconcile ends, up to that sixteenth of a refused watch can count against the next watch. The refusals of one batch examine the staged records once.

**Still open.** The tester of reads, a model, repeated a refused watch of a 4.8 MB prefix that commits had written. After a failover, the lag was still growing at 20 s. A watch that starts during a reconcile is loaded at once, so its records are staged, and one reply exceeds that sixteenth. The simulator shows 38 reconciles in 3 s. Without the restart, or with a `MaxBytes` of 256 KiB, the view evicts its loaded prefix instead. Deferring such a watch until the reconcile ends, as `subscribeToPrefixes` does for earlier ones, may fix both. It was not tried, since it delays the new watches of every view during a failover, and no test round remained before the release.

**Tests.** `TestRefusedWatchesDoNotRestartAReconcileThatStagesCommits`, `TestRefusedWatchDiscardsItsStagedRecords`. Expected to fail: `TestRefusedWatchesOfALargePrefixDoNotRestartAReconcile`, `TestRefusedWatchesOfALargePrefixEvictNoLoadedWatch`.
