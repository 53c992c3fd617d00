# A repeated `recover` deleted later writes, and hid the only backup

**Found by** the operator tester, a model.

**Symptoms,** after a lossy recovery that ended before it had deleted its withheld keys:

- An `import` and a `put` succeeded, and the repeated `recover` deleted what they had written.
- If a further disk was lost, the second recovery deleted the first one's withheld keys, and named only its own directory, which had no backup of them.

**Cause.** The deletes name keys and no versions, and no command knew that they were due. The list of deletes followed the chain of unfinished recoveries, and the list of backups did not.

**Fix.** Writing commands are refused until the deletes are confirmed. One function lists the chain, for the deletes and for the output.
Deleting only older versions would not do: an import skips a key that has its value already, and an interrupted delete has acquired its key, which gives it a new version.

**Cost.** `put --force` gets the ring first. The commands of 0.5 lack the check.

**Tests.** `TestRecoveryFromASnapshotRevivesNoKeyAndSavesTheLaterWrites`, `TestSecondRecoveryNamesTheBackupsOfAnUnfinishedOne`.
