# A saved commit of deletes ended with an unknown outcome

**Found by** the tester of histories, a model, on real processes.

**How it showed.** The only writer's commit of two deletes lost its replies for 28 s. It ended with `ErrOutcomeUnknown`, and a text that blamed another owner.

**Cause.** The tombstones were purged, so phase 1 found no trace of the commit. A single delete asks the voters for their history of purged deletes, and a commit did not.

**Fix.** A commit asks too, before it gives up. A saved delete in a member's generation proves the whole commit, which then completes and is not repeated.
A key that was absent before proves nothing, since an abort gives it a tombstone of the same generation.

**Cost.** A commit with a delete whose outcome stays unknown fails 2 s later. The README lists the cases in which no voter has the proof.

**Tests.** `TestCommitOfDeletesIsConfirmedAfterItsPurge` and `TestPurgedTombstoneOfAnAbsentKeyConfirmsNoCommit`.
