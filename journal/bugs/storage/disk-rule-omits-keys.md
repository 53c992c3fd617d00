# The disk rule and the import's check omitted the keys

**Found by** the storage tester and the operator's tester, both models.

**How it showed.** Disks sized by the manual, 520 MiB, refused writes after 2 of 3 million small keys. An import passed its check, and filled every disk after 70,000 of 600,000 keys.

**Cause.** Both counted values. A key also takes 1.2 times 36 bytes, its name and its owner's name in each of two checkpoint files: 534 MiB for those 3 million.
The log could grow to four times a checkpoint before the next one, whatever the free space.

**Fix.** A checkpoint is also due once the log since the last one exceeds the free space. The rule has a term for each key and one for the reserve; the old one cannot be met in this disk format.
It gives 1,565 MiB for that load, on which no node reported a full disk (1 run). `import` counts the checkpoints, a quarter more than the values, and up to 384 MiB of log.

**Cost.** More checkpoints on a small disk. An import needs more free space, and a resumed one counts its log again.

**Tests.** `TestSmallKeysFitADiskOfFourTimesTheirCheckpoint`, `TestCapacityCheckCountsKeysAndTheLog`.
