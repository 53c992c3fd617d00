# A sold key was created again after a recovery

This describes releases up to 0.4. [Former owners](../../decisions/former-owners.md) replaced the mechanism, its remaining cases and their tests.

**Found by** the simulator, with seed 5041867 at `be945fd`.

**How it showed.** A buyer took a key by force and deleted it. `recover` then restarted the controller, and no range lost a write. The seller's `Put` created the key again.

**Cause.** At each new incarnation of the ring, a writer dropped its claims along with its generations, in every range. A snapshot of claims from an earlier incarnation was ignored too.

**Fix.** The claims and their checks stay, and snapshots hold across incarnations. A writer cannot tell which ranges lost writes, so each claim now refuses only past the gap of a forced acquisition, as an inherited one does. A key that the recovery lost thus stays writable.

**Cost.** A key that the recovery lost needs `Acquire` if another key of its slot was sold since the writer acquired it. So does, in such a slot, a key whose expiry or delete the writer missed before the recovery, since the voters' memory of those holds for one incarnation.
`TestKeyThatARecoveryLostIsWritableAfterASaleInItsSlot` shows the first case, and is expected to fail.
The [key floor](../writer/unsaved-create-is-refused.md) narrows both cases. Without it, the nodes hold the same floor whether this key was lost and another sold, or the reverse, so no rule in the writer is right in both.

**Test.** `TestSoldKeyIsNotCreatedAgainAfterARecovery`. It replaces the case "other incarnation" of `TestSnapshotPassesOnlyValidClaims`, which required the bug. The seed passes at `be945fd` with this change.
