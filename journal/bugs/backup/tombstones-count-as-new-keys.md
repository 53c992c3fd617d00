# An import was refused the index memory that its keys already had

**Found by** the operator tester, a model.

**Symptom.** After `recover` had deleted 150,000 withheld keys, or after a mistaken `delete --prefix`, their import failed with "needs 24 MiB of index memory", for the hour of the retention.

**Cause.** The check counted every absent key as a new index entry, although a tombstone has one, which the write reuses.

**Fix.** Only a key without a record counts. A first attempt looked at the version alone, and failed: after 10 s, readers see a retained tombstone as purged.
So a command's read now asks the node to list such keys. It costs a second lookup for each absent key of such a read. A node of 0.5 lists none, and the check then errs as before.

**Not changed.** The tombstone of a key that a command has taken is retained, and is larger than the key's entry was: those deletes took the index from 70 to 98%.

**Tests.** `TestCapacityCheckCountsNoIndexEntryForAKeyWithATombstone`, `TestReadWithHeadersShowsAHiddenTombstone`.
