# The recipes for a restore created gold

**Found by** the studio and operator testers, both models.

**Symptom.** After "Restore everything", the payer was refunded, and her later payment was still in the payee's inbox. "Roll back a player" removed her sword, and did not refund it.

**Cause.** `import` kept the keys that the backup lacks, and `--exact` needed a prefix. The other recipe's prefix, `player/{alice}/`, omits the address `player/{alice}`.

**Fix.** `import --exact` works for a whole cluster, as a [restore](restore-differs-from-its-point.md) does, and with its guard against another cluster's keys. It refuses a file that is no consistent cut.
With neither `--exact` nor `--merge`, an import that would replace a value is refused if the cluster has keys that the backup lacks. The recipes use `--exact`, and the prefix `player/{alice}`.

**Rejected.** A refusal beside any other key would also stop the import of withheld keys, and of two disjoint backups, which roll nothing back. The files of a recovery have only some keys, so they still merge by default.

**Cost.** A script that overwrites some keys and keeps others needs `--merge`. An import without a flag that replaces a value reads its file twice more, and holds 8 bytes for each key.

**Tests.** `TestImportOfAllKeysLeavesNoLaterKeyUnlessItMerges`. `TestRestoreOfOnePlayerLeavesNoKeyThatTheBackupLacks` expected `--exact` to need a prefix and `--released`, and now expects those two commands to be refused beside the running zone.
