# A state from within a partial run, or a promotion within any, was accepted without a word

**Found by** the tester of [the first markers](point-within-a-restore.md), a model, and by reading that fix.

**How it showed.** `promote` exited with 0, with 188 of 30,000 keys restored. Runs with `--prefix` or `--merge`, copies from Redis and `delete --prefix` left no marker.
Two plain imports shared one, so the first to end deleted it. An import that was finished with `--merge` left its marker behind.

**Cause.** The marker depended on the flags and not on the run, and only two of its readers checked it.

**Fix.** One rule for every run that changes keys in several steps. It saves a marker whose key is a hash of its prefix, its source and whether it deletes surplus keys, so only a repetition shares it.
At its success it deletes that, and the earlier markers under its prefix that it has completed: all if it has verified its keys, and otherwise those of the same source that delete nothing. It leaves the marker of a process that still runs.
`restore` and `import` refuse a marker that overlaps their prefix, and `status` names the markers.

`promote` lists the markers after it has saved the last cut, while no follower can write, and refuses unless it has `--accept-unfinished`. A warning was rejected: a failover script would start the zones on exit status 0.
A check of the archive was rejected too, since it covers neither `--skip-archive` nor the cuts that a promotion omits.

The first attempt took the values from the listing of saved keys, which has none. The new tests showed that.

**Cost.** A listing and three writes for each run, also for one player's restore, and a listing for `promote` and for `status`. A failover beside an unfinished run takes a second command.
After an abandoned run of any prefix, a restore of all keys needs the flag until the marker is deleted. What stays unmarked is in [the limits](../../decisions/limits.md#a-state-from-within-an-unmarked-run).

The marker first named the writer of the run's released keys. A run with over 4,096 names or 4 million keys closes that from time to time, and then counted as stopped.
After `delete --prefix --writer NAME`, the tester of the fix, a model, restarted that zone, and the run counted as running for ever. The marker now has a name of its own, which stays open, at the cost of one more open.
A credential that covers no unique name under `ringkv-import` still shares the name.
An exact run also deleted the marker of a run that had restarted since its listing, as that tester read. It now lists the markers again just before each delete, which leaves a few round trips for such a restart.

**Test.** `TestEachRunKeepsItsMarkerUntilItIsCompleted`, `TestStateOfARunIsIndependentOfTheWritersOfItsKeys` and `TestPromotionWithinAnUnfinishedRestoreIsReported`.
