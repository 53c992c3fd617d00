# Refused watches kept a view from reconciling

**Found by** the tester of expiry, a model, with a view that tombstones had filled. Its fixer, a model, noted that live keys can do the same.

**How it showed.** In the simulator, writes took a view past `MaxBytes`, and its stream ended. It then got a commit and refused a watch every 10 ms. Its lag was 3.1 s after 3 s.

**Cause.** Each refusal restarted every stream with staged records, to free those of the refused watch. A reconcile stages all commits, also those of loaded watches, which the next stream only sends again.

**Fix.** A refusal restarts streams only if their staged records outside the loaded watches exceed a sixteenth of `MaxBytes`, or if an update is arriving in parts.

**Rejected.** Removing single records from the stage: a record shares its memory with its key in the stage's index.

**Cost.** Until a reconcile ends, up to that sixteenth of a refused watch can count against the next watch. The refusals of one batch examine the staged records once.

**Tests.** `TestRefusedWatchesDoNotRestartAReconcileThatStagesCommits`, `TestRefusedWatchDiscardsItsStagedRecords`.
