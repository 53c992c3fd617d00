# An export without a controller leader split a player between two owners

**Found by** the project's own review, and shown on real processes by the tester of known wrong answers, a model.

**How it showed.** After an interrupted `Adopt`, `export` warned and exited with 0. The restored adopter owned 4 of 4,900 keys.

**Cause.** Only the leader knows all adoptions, and the export went on without them.

**Fix.** It waits `--timeout` for a leader, and then fails. A partial file stays. `--ignore-adoptions` saves the values of a cluster that has lost its controller for good.

**Rejected.** Reading the adoptions from any controller replica: one that is behind gives the same wrong answer, with no warning.

**Cost.** A scheduled backup fails while the controller has no majority.

**Test.** `TestExportWithoutControllerLeaderFailsUnlessItMayIgnoreAdoptions`.
