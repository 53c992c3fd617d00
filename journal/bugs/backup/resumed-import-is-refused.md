# An interrupted import was refused for space

**Found by** the restarts' tester, a model. [The stricter check of the disks](../storage/disk-rule-omits-keys.md) caused it.

**How it showed.** An import that fitted was interrupted at two thirds. Each later run needed 318 MiB, where 102 MiB remained to be written.

**Cause.** The check counted the log for every key, also for those that the run would skip.

**Fix.** It checks only the entries that the run will write.

That missed the entries with a TTL, which a resumed run always wrote again, as the tester of upgrades, a model, showed. Making the first run ask for the space of one repetition failed too:
the next tester interrupted it twice, and restored over equal values. The progress file now has the first run's start, and an entry is skipped if its remaining TTL fits a write since then.

**Cost.** A resumed import reads its file once more, and the saved keys twice.

**Tests.** `TestResumedImportNeedsSpaceOnlyForWhatItWillWrite`, `TestResumedImportSkipsTheKeysWithATTLThatItWrote`.
