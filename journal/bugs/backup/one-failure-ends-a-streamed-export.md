# The death of one node ended an export to a pipe or a bucket

**Found by** the archive's tester, a model.

**How it showed.** `export -` exited with "the cut was lost" when a node was killed while tags of several pages took commits.

**Cause.** A slot with an intent is read from one pair of voters, so the loss of either loses the cut. An export to a file then started over. A stream cannot, and the export to a bucket used the stream's code.

**Fix.** All three share one exporter, which continues with a new cut and keeps its finished slots. A later round of the backup replaces the slot that was begun. See [long-copies.md](../../decisions/long-copies.md).

**Cost.** Backups have format 3, which 0.5 does not import.

**Test.** `TestStreamOfABusyClusterEqualsItsLastCut`, `TestExportKeepsItsSlotsIfAVoterMissedACutAndAnotherDies` and `TestStreamedExportOutlastsItsSnapshotsAndANode`.
