# Thinning deleted a point during its restore

**Found by** the tester who followed up the others' leads, a model.

**How it showed.** A point passed `--thin-after` while it was restored. The restore failed after its deletes, and its second run silently chose an earlier cut.

**Cause.** Nothing told the workers that a point was in use.

**Fix.** `State.Hold` stores the list of the point's runs under `holds/`, and no pass deletes those. The horizons rise as usual, and a held cut stays a restore point for a second run.
The restore creates the hold and then reads the catalog, and a pass does the reverse, so one of them sees the other without any clock. A hold that is not released ends after 7 days in which workers ran.

**Attempts.** Stopping the horizons at a hold has a race with their rise, and keeps every later cut too. A lease would end while the restore is paused.
A key in the cluster needs no right to write to the bucket, but does not reach the workers of another cluster.

**Cost.** One listing for each pass and each restore. An interrupted restore keeps one base and up to about 190 runs for 7 days, also past the retention. A worker of 0.5 ignores holds.

**Test.** `TestHeldPointOutlastsThinningAndExpiry`.
