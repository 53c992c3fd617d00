# A promotion ended every loss

**Found by** the review of the manual of 0.5, by a model. It was a stated limit.

**How it showed.** After `promote`, a former owner's plain `Put` created a key that it had sold, and that the buyer had deleted.

**Cause.** An archive's entry had no lineage, a first cut and a snapshot had no tombstones, and the follower wrote every record without former owners.

**Fix.** Entries have the lineage, and the follower copies it. A first cut or a resync keeps the retained tombstones, and a follower's first copy gets those of the archive's last hour. The standby's nodes end their retention themselves.
The lineages of a page are a skippable zstd frame before its headers, so the archive's format version stays, and 0.5 reads the new files.

**Rejected on paper.** A follower could derive lineages from the owners that it sees, but would miss each owner between two cuts. A flag in the header would stop the followers of 0.5 during an upgrade.

**Cost.** An entry with a lineage takes 9 to 41 more bytes before compression, and each other entry of its page one. The standby's index holds the lineages and the retained tombstones, as its primary's does.

**Not covered.** What a worker of 0.5 has written or merged has no lineage. With a `--tombstone-retention` above an hour, or an archive whose `--retention` is under an hour, a first copy lacks the older tombstones.
A backup file has no lineage, and `restore` does not apply an archive's. That is a known issue.

**Tests.** `TestFormerOwnerRevivesNoKeyAfterAPromotion` on real processes, `TestSnapshotHasATombstoneOnlyWithinItsRetention` and `TestLineageFrameLeavesTheHeadersReadableAndDetectsDamage`. The models of the archive and of a standby's primary draw lineages.
