# An interrupted import was refused for space

**Found by** the restarts' tester, a model. [The stricter check of the disks](bug-disk-rule-omits-keys.md) caused it.

**How it showed.** An import that fitted was interrupted at two thirds. Each later run needed 318 MiB, where 102 MiB remained to be written.

**Cause.** The check counted the log for every key, also for those that the run would skip.

**Fix.** It checks only the entries that the run will write.

**Cost.** A resumed import reads its file once more, and the saved keys twice.

**Test.** `TestResumedImportNeedsSpaceOnlyForWhatItWillWrite`.
