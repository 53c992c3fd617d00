# An import of released keys passed its check, and filled the index

**Found by** the operator's tester, a model.

**How it showed.** The import failed after 177,000 of 199,668 keys.

**Cause.** The check omitted the lineage of a new key, and the timer of a retained tombstone.

**Fix.** The [change for deletes of a prefix](../operations/delete-of-a-prefix-needs-space.md) had corrected both before the report: `estimateGrowth` predicts the record that each entry leaves.

**Cost.** None.

**Test.** `TestCapacityCheckCountsTheLineagesOfNewKeys`, added afterwards.
