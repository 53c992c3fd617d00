# `import` overwrote the saves of a zone that started after its check

**Found by** the operator tools' tester, a model.

**How it showed.** A zone started after `import` had found no live writer. The import fenced it, or took its keys, and replaced values that the zone had been told were saved. `--force` was not given.

**Cause.** The liveness check ran once, before an import that can take hours.

**Fix.** The import records each name's epoch before that check, and opens the name only at that epoch. A name that has none is checked again just before its first open.
Before it changes a key of another owner, it checks that owner, acquires the key, and checks again: the second check sees every process that can have written the key. If one has started, the import releases the keys unchanged and fails.

**Cost.** Two liveness checks and one more write for each batch that displaces an owner. A zone that starts between the two checks must acquire its keys again.

**Test.** `TestImportSparesAWriterThatStartsAfterItsCheck`.
