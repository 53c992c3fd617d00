# A key that a restore left unchanged matched a version of the source

**Found by** the tester of the restore's fixes, a model.

**Symptom.** The source had a stock of 1 at version 1.1, and then 0. The new cluster was seeded with 0, also at 1.1. After `restore --from-cluster`, a compare-and-swap with 1.1 sold the item again.

**Cause.** The [skip](versions-repeat-in-a-new-cluster.md) raises only later versions, and a restore wrote no key that equaled its entry.

**Fix.** For another cluster's source, a key whose generation precedes the skip counts as different. A repetition still writes nothing.

**Cost.** Such keys are written once. The check pass precedes the skip and omits them, so a lack of space or of permission for them fails the restore during its writes.

**Test.** `TestRestoreFromAnotherClusterGivesEqualKeysNewVersions`.
