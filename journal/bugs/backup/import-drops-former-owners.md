# An import wrote no former owners

**Found by** a model, as a known issue with a test, when the archive got its former owners.

**How it showed.** A seller had lost a key to a buyer. After an `import`, or a `restore` into another cluster, the buyer deleted it, and the seller's plain put created it again.

**Cause.** A backup had no lineages and no retained tombstones, and the import's writers computed each lineage from the destination alone.

**Fix.** Format 3 stores each lineage, and the retained tombstones of a cut. The import's writers add the source's lineage to the one that they compute (`Header.AddLineage`).
A key that is adopted and not yet acquired lists its previous owner, and `--released` makes the owner the author. A tombstone is written by a delete with `IfAbsent`, so it removes nothing under `--merge`.

Rejected: listing the author of a released value as a former owner, which needs no author in the record. It would refuse that name after the value's expiry, which is no loss.
Rejected: the standby's copies, which replace the lineage. An import into a cluster that has the key would forget the losses there.

**Cost.** A byte for each key of a backup, before compression, and one write for each tombstone in every run. Its retention starts again. A `writer` credential needs `ringkv-import*` for tombstones, as for released keys.
Files of `export --node` and `recover` have lineages, and no retained tombstones. Backups and cuts of 0.5 have neither.

**Tests.** `TestFormerOwnerRevivesNoKeyInAnImportedCluster` fails without the fix in each of its three commands. `TestImportedLineageKeepsEveryFormerOwnerOfBothSides` covers overflows, and `TestAdoptionListsThePreviousOwnerAndEndsNoLoss` adoptions.
