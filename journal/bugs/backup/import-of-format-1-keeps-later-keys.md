# A plain import of a backup of release 0.1 kept later keys

**Found by** the tester of the restore's fixes, a model.

**Symptom.** `import` rolled values back and kept later keys, with exit status 0. `import --exact` was refused.

**Cause.** Every file that is no consistent cut counted as a part of a cluster, which [merges by default](import-in-place-keeps-later-keys.md). An export in format version 1 is no cut either.

**Fix.** Such a file needs `--merge` to replace a value beside keys that it lacks.

**Rejected.** `--exact` without a prefix stays refused. The file is no cut, so it can lack an item that was moving between two keys, and the command would promise a state that never existed.

**Test.** `TestImportOfFormatVersion1KeepsLaterKeysOnlyWithMerge`.
