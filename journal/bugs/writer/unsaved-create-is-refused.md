# A key was refused after a create that was not saved

This describes releases up to 0.4. [Former owners](../../decisions/former-owners.md) replaced the mechanism, its remaining cases and their tests.

Found by the simulator, with seed 11006269 at `d76d9db`.

**How it showed.** A commit that was to create two keys of one tag timed out with `ErrOutcomeUnknown`, and was not saved. The writer then created the first key, which another writer took by force and deleted.
After the purge, a commit of both keys failed with `ErrNotOwner`, although the second had never existed. No data is lost, and `Acquire` ends the refusal.

**Cause.** A create of unknown outcome in generation g leaves a [claim](sold-key-returns.md) with the foreign generation g + 10,000, because it may have been saved.
The purge of the other key raised the slot's floor above that. Phase 1 then got the same reply as if the create had been saved, and the key taken by force, deleted and purged, where `Put` must be refused.
Every refusal or unknown outcome that needs "another key of its slot" has this cause.

**Fix.** Phase 1 reports a **key floor**: the slot's floor without the remembered purges of other keys. For its last 65,536 to 131,072 purged keys,
a store keeps the floor that each required, and the floor that its slot had before them. A floor that was read from the disk or copied from another node counts for every key.

The key floor is thus at least what the slot's floor would be if the key were alone in its slot. Writers and the recovery of commits use the floor only as a bound on the key's own purged records, so their safety arguments hold unchanged.
Promises still inherit the slot's floor. No format changes, and clients of earlier releases get the fix too.

**Rejected on paper.**

| change | objection |
|---|---|
| Keep no claim for a create of unknown outcome | It restores the bug of `TestKeyWhoseCreateTimedOutIsNotCreatedAgainAfterAForcedAcquisition`, which is a wrong write instead of a refusal |
| End the claim if a later read finds no record | The write may still be in flight, or pending at another voter |
| End the claim at a refusal that arrives after the timeout | The seed has one, but a lost write has none |
| Run phase 1 in the background after the timeout | It can preempt another writer of the key, and decides nothing if the writer is cut off until the purge |
| Omit the purge of a promise without a record from the key floor | A learner that copies such a promise has no other trace of the key's earlier records |

**Cost.** Two map updates for each purge, three lookups for each phase 1, and up to about 9 MB in a node, computed.

**What remains.** The slot's floor applies if a voter of the quorum is not upgraded, or since the other key's purge has restarted, copied the range or purged 65,536 further keys.
It also applies once a later phase 1 of the key has been abandoned and purged, since that promise inherited it.

**A delayed retry.** The tester of the last fixes, a model, got this refusal on real processes without a restart. An `MSET` and its retry timed out in a proxy, which delivered both after the other key's purge.
The simulator shows two causes, and a traced build showed the first in that run. A late phase 1 of the retry leaves a promise above the slot's floor. Or a voter refuses the late commits of both attempts, and [publishes that floor](commit-repeats-below-a-floor.md) as a promise.
The purge of either promise raises the key floor. A build that publishes no floor has only the first cause, and a delayed commit without a retry has neither. No fix was tried: the last row above objects to the obvious one.
`TestUnsavedCreateIsWritableAfterADelayedPhaseOneOfItsRetry` and `TestUnsavedCreateIsWritableAfterADelayedPhaseTwoOfItsRetry` are expected to fail.

Storing and copying the key floors would change the disk and wire formats, and remove only the restart and the copy from this list. No bounded store removes the list.
Let a writer's creates of n keys time out, let those of a subset S be saved, and let a buyer take and delete these. The writer's state does not depend on S, and no live data remains.
If the nodes hold fewer than n bits, two subsets leave the same state, and a key that is in only one of them gets the same answer in both. Refusing it is the safe answer.

**Tests.** `TestUnsavedCreateIsWritableAfterAForcedAcquisitionInItsSlot`, `TestLostPutIsSavedAfterItsTTLAndAPurgeInItsSlot`, `TestSoldKeyWhoseCreateTimedOutIsRefusedAfterAnyLossOfKeyFloors` and `internal/storage/key_floors_test.go`.
The first now runs in the simulator, since scripted nodes compute no floor. `TestUnsavedCreateIsWritableAfterAForcedAcquisitionInItsSlotAndARestart` is expected to fail.
On three real processes, `SET` of the unsaved key got `NOTOWNER` before and gets `OK` now, and that of the sold key gets `NOTOWNER` in both.
