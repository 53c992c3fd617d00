# A key was refused after a create that was not saved (open)

Found by the simulator, with seed 11006269 at `d76d9db`.

**How it showed.** A commit that was to create two keys of one tag timed out with `ErrOutcomeUnknown`, and was not saved. The writer then created the first key, which another writer took by force and deleted.
After the purge, a commit of both keys failed with `ErrNotOwner`, although the second had never existed. No data is lost, and `Acquire` ends the refusal.

On three real processes, a `Put` whose write was dropped had the same result. It succeeded if the other key was deleted without a forced acquisition.

**Cause.** A create of unknown outcome in generation g leaves a [claim](bug-sold-key-returns.md) with the foreign generation g + 10,000, because it may have been saved.
The purge of the other key raised the slot's floor above that. Phase 1 then gets the same reply as if the create had been saved, and the key taken by force, deleted and purged, where `Put` must be refused.
The voters remember no expiry or delete in g in either case. [A reopening during a create](bug-reopening-omits-incomplete-writes.md) leaves the same claim. The seed has a reopening too, but the bug needs none.

**Not fixed.** These changes were considered, and none was built:

| change | objection |
|---|---|
| Keep no claim for a create of unknown outcome | It restores the bug of `TestKeyWhoseCreateTimedOutIsNotCreatedAgainAfterASale`, which is a wrong write instead of a refusal |
| End the claim if a later read finds no record | The write may still be in flight, or pending at another voter |
| End the claim at a refusal that arrives after the timeout | The seed has one, but a lost write has none |
| Run phase 1 in the background after the timeout | It can preempt another writer of the key, and decides nothing if the writer is cut off until the purge |

A full fix needs the voters to remember which keys were taken by force, and since when that record is complete. That is a protocol change.

**Tests.** `TestUnsavedCreateIsWritableAfterAForcedAcquisitionInItsSlot` is expected to fail. `TestUnsavedCreateIsWritableAfterAPurgeInItsSlot` is its control.
