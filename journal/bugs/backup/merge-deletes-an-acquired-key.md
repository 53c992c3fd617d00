# `import --merge` deleted the value of a key that was absent in the backup

**Found by** the tester of the markers, a model. Release 0.5 has it too.

**How it showed.** A zone acquired an absent key before the export, and saved a value after it. An import with `--merge`, or with no flag, deleted that value and exited with 0.

**Cause.** The backup has an entry with only an owner for such a key. The surplus policy took that for a key of the backup, and the entry's write deleted before it acquired.

**Fix.** A value of such a key is surplus, like that of any key without an entry: only `--exact` and `restore` delete it. The other imports omit the entry, or refuse and name the key.
A key that still has no value gets its owner back. That write has `IfAbsent`, so a value that is saved after the import's read stays too.

**Cost.** Two more reads of each such key. The printed number of keys includes the omitted entries.

**Test.** `TestValueOfAKeyThatWasAbsentInTheBackupIsSurplus`.

**A regression,** found by the full tests, which the fixer and the tester of this fix had not run. `recover` deletes its withheld keys by importing a file of absent entries, so it kept them and reported their deletion.
The rule now omits the files of a recovery and of `export --node`. `TestRecoveryFromASnapshotRevivesNoKeyAndSavesTheLaterWrites` covers that.

**Open,** both found by the last tester, a model, and both new with this change. Neither fix was tried.

| bug | fix to try |
|---|---|
| A merge that is killed between its forced acquisition and its release keeps the key, since its repetition omits each key with a value | Omit no key whose owner is an import's name |
| The marker's own name cannot be opened in a full table of names, which fails `delete --prefix --writer NAME` | Write the marker under that name then |

**Open for `export --node`,** as in 0.5, since the fix of that regression omits its files too. The last tester showed it on real processes. Keeping the value for every entry with an owner would instead revive a key that a recovery's
`newer.backup` has as deleted and then acquired. The two kinds of file have the same header, so the fix to try is a flag in it.
