# An interrupted import was refused for space

**Found by** the restarts' tester, a model. [The stricter check of the disks](bug-disk-rule-omits-keys.md) caused it.

**How it showed.** An import that fitted was interrupted at two thirds. Each later run needed 318 MiB, where 102 MiB remained to be written.

**Cause.** The check counted the log for every key, also for those that the run would skip.

**Fix.** It checks only the entries that the run will write.

That missed the entries with a TTL, which a resumed run always writes again, as the tester of upgrades, a model, showed. Their replaced values do take that space, so the first run now asks for it too.
Skipping them instead would keep a shorter TTL that someone else had set. The import of that report is now refused before it writes; on volumes that just pass the check, it resumes.

**Cost.** A resumed import reads its file once more, and the saved keys twice. An import of keys with a TTL needs up to 384 MiB more free space on each node.

**Tests.** `TestResumedImportNeedsSpaceOnlyForWhatItWillWrite`, `TestCapacityCheckReservesSpaceForResumingEntriesWithATTL`.
