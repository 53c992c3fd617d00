# A restore point within an earlier restore was restored without a word

**Found by** the operator's tester, a model.

**How it showed.** Twice in about 100 restores, gold was lost at exit status 0. Thinning had kept a cut from within an earlier restore, and `--time` selected it.

**Cause.** A restore writes one key at a time, and the workers and exports take their cuts meanwhile. Nothing told such a cut from any other.

**Fix.** An import or restore of all keys saves a marker key before its first write, and deletes it after its last. A cut has all that a process saved before a write that it has, so every cut in between has the marker. `restore` and `import` refuse such a source, and name the time at which the run began. `--accept-unfinished` overrides that, since the state may be all that is left.

An import without `--exact` has a marker of its own, because it may keep the keys of an interrupted exact one. A note in the bucket was rejected: it covers no backup, no standby, and no `import`.

**Cost.** Three more writes for each such command. After an abandoned run, every later backup needs the flag until the marker is deleted; `export` warns of that.

There is no marker with `--prefix` or `--merge`, with a credential that may not write it, or from a command of 0.5. While a node has a full disk or index, the command warns and runs without one, since it may be what frees the space.

**Test.** `TestStateWithinAnImportIsRestoredOnlyOnRequest`, `TestDeleteOfTheMarkerAbandonsAnImport` and `TestImportOfOneNodesKeysKeepsTheMarker`.

[A later fix](unmarked-runs-and-promotion.md) marks every run, and makes `promote` check.
