# A writer took its own delete for a sale

This describes releases up to 0.4. [Former owners](../../decisions/former-owners.md) replaced the mechanism, its remaining cases and their tests.

**Found by** the tester of histories, a model. It came with the [fix for undecided deletes](undecided-delete.md).

**How it showed.** Another key of the slot had been adopted or taken by force, and deleted. A delete was saved, but timed out or lost its reply until the purge. The only writer's next put, also a queued one, failed with `ErrNotOwner`.

**Cause.** The claim outlives a delete of unknown outcome, and after the purge the slot's floor shows the other key's gap.

**Fix.** Deletes get the two proofs that expiries have. After an unknown outcome the writer reads the key while the tombstone exists. And each voter remembers the key and generation of the deletes that it has purged, and reports them in `ReadExpiriesReply`.
A generation has one writer, and a delete is its last record, so a match proves that no owner came between. A delete that is still open then succeeds. The lists are separate, since a delete found a value where an expiry left none.

**Cost.** One index lookup for each purge, and up to about 10 MB in a voter, computed. The reply of wire format 4 has a second list.

**What remains.** The writer misses the tombstone, and every voter has restarted, is not upgraded, or has purged over 262,144 later deletes. Or the value had a TTL, and its delete another generation.
Since the [key floor](unsaved-create-is-refused.md), the sale of another key matters only once that is lost too. The state is then that of a delete that was not saved and a sale of this key, and the proof there shows that no bounded store separates the two.

**Tests.** `TestDeleteBesideADisplacedKeySucceedsAfterItsPurge` and `TestCancelledDeleteEndsTheClaimOnceItsTombstoneIsRead`. `TestKeyIsWritableAfterItsDeleteOfUnknownOutcomeWasPurged` is expected to fail.
