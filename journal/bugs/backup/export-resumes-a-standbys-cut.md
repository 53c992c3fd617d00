# The first export after a promotion resumed a snapshot of the standby

**Found by** the last tester of the operator's commands, a model.

**How it showed.** An export of a standby was interrupted, and repeated after `promote`. It exited with 0 and no warning. Its file lacked the cuts that `promote` had applied, and `import --exact` refused it.

**Cause.** A partial file is resumed if its cluster and incarnation match, and a promotion changes neither.

**Fix.** An export starts over if its partial file is of a standby, and the cluster is none. That costs the part that was copied.

**Test.** `TestExportAfterAPromotionResumesNoCutOfTheStandby`.
