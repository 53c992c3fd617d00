# `recover` compares a cursor with a log that has diverged

**Found by** the tester of recoveries, a model, on real processes. [The comparison of copies](bug-recover-revives-keys-beside-learner.md) caused it.

**How it showed.** Two voters were restored with `--skip-disk-verification`, and saved 100 keys. A later `recover` started from a learner alone, and lost them.

**Cause.** The restored node reuses entry numbers under its disk ID, so the learner's cursor in the lost history seems to cover them.

**Attempt.** A node reported the log epoch of its last entry, and kept the last 16 epochs of each log that it had followed. A cursor covered a log only if it had been in that epoch.
That kept every key on real processes. But the larger `replica/progress` changed the seeded runs, and five tests failed: three of full learners, one of deadlines, and simulator seed 298, in which the controller had no leader. Not all were explained, so it was withdrawn.

**Rejected.** Keeping only the cursor's epoch cannot tell a snapshot that precedes a restart from a log that has diverged. Dating the epochs needs wall clocks.

**Open.** `TestRecoveryKeepsWritesThatFollowedAnUndetectedRollback` is expected to fail.
