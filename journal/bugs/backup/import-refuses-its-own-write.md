# A restore failed at keys that their owner had lost and adopted again

**Found by** the last tester of the operator's commands, a model.

**How it showed.** In a stopped cluster, `restore` failed half way with `"zone-1" lost it before an adoption returned it`, about once for each page of such keys.

**Cause.** A regression of [the import of former owners](import-drops-former-owners.md). The imported lineage lists the owner itself, and was added to every record, also to the import's acquisition. The write after that was refused whenever it read the key again, as after an eviction.

**Fix.** An acquisition that precedes a write gets no imported lineage. It has no cost.

**Test.** `TestImportReturnsKeysToAnOwnerThatHadLostThem`.
