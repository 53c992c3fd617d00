# A large, busy cluster got no first cut and no export

**Found by** the tester of open leads, a model, after the archive's tester, a model, had suspected it.

**How it showed.** With nodes of 256 MiB, 200 MB of values and 10,000 writes/s to 150,000 keys, a worker started its first cut over every 4 s, and `export` exited with 2. The cluster was `healthy`.

**Cause.** The whole copy read one snapshot, which a node drops once the keys that have changed since take half of its free memory. Every file of the attempt was then discarded. A resync had the same fault.

**Fix.** Copies run in rounds, each with a new cut and the changes since the last. [long-copies.md](../../decisions/long-copies.md) has the design, the options that were dropped, and the cost.

**Test.** `TestFirstCutAndResyncAreCompletedByChanges`, `TestWorkersCompleteAFirstCutThatOthersHaveBegun`, `TestNoReaderGetsAnIncompleteCut` and `TestStreamedExportOutlastsItsSnapshotsAndANode`.
The simulator's archivers and exporters now stop their rounds at random points, under all its faults.
