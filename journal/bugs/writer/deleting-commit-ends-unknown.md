# A saved commit of deletes ended with an unknown outcome

This describes releases up to 0.4. [Former owners](../../decisions/former-owners.md) replaced the mechanism, its remaining cases and their tests.

**Found by** the tester of histories, a model, on real processes.

**How it showed.** The only writer's commit of two deletes lost its replies for 28 s. It ended with `ErrOutcomeUnknown`, and a text that blamed another owner.

**Cause.** The tombstones were purged, so phase 1 found no trace of the commit. A single delete asks the voters for their history of purged deletes, and a commit did not.

**Fix.** A commit asks too, before it gives up. A saved delete in a member's generation proves the whole commit, which then completes and is not repeated.
A key that was absent before proves nothing, since an abort gives it a tombstone of the same generation.

**Cost.** A commit with a delete whose outcome stays unknown fails 2 s later. The README lists the cases in which no voter has the proof.

**What remains.** Without a voter's entry, "saved and purged" and "never saved, and then sold and purged" can leave the same floor. Success is wrong in the second case, and a repetition could delete another owner's key.
Entries on disk would outlast a restart, and were not built. No [bounded store](unsaved-create-is-refused.md) holds them all, and `ErrOutcomeUnknown` is true in both cases.

**Tests.** `TestCommitOfDeletesIsConfirmedAfterItsPurge` and `TestPurgedTombstoneOfAnAbsentKeyConfirmsNoCommit`. `TestCommitOfDeletesIsConfirmedAfterAllVotersRestarted` is expected to fail.
