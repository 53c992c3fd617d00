# Commands ignored an unfinished recovery

**Found by** a model, by reading.

**How it showed.** Between `recover --accept-data-loss` and `resume`, an `export` replaced the last backup, which may be the only copy of the lost keys.
And `writer deliver`, `writer retire` and `writer close --force` did not wait until `recover` had deleted its withheld keys, although a withheld outbox entry may have been delivered already.

**Cause.** The export compared only cluster IDs. The three commands lacked the check of the other writing commands.

**Fix.** Until `resume`, an export replaces no backup of an earlier incarnation. The three commands make the check.

**Cost.** A scheduled export to one name fails during the hold.

**Tests.** `TestRecoverRestartsRangesFromTheLastReplica` and `TestRecoveryFromASnapshotRevivesNoKeyAndSavesTheLaterWrites`.
