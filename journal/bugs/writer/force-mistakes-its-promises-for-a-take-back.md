# A forced acquisition mistook its own promises for a take-back

**Found by** the tester of the writer's fixes, a model, on real processes with no fault. [The fix of the double take](one-force-takes-a-key-twice.md) introduced it, so 0.5 does not have it.

**How it shows.** Two zones force 20 keys back and forth on a loaded machine, and the owner puts every 2 ms. 21 of about 98,000 calls ended early with `ErrOutcomeUnknown`. Calls for keys that the acquirer had never owned did not.

**Cause.** A former owner's unanswered call takes two generation gaps above the last record that it has seen for a take and a take-back.
But each forced phase 1 leaves a gap, which the preempted owner inherits. So do the call's own hedges, and a `ForceAcquire` that fails after its promise.

**Attempt.** The call also counted the gaps from the headers that it reads for a `ForceAcquire`, and from the late replies to its hedges. In the simulator, an acquirer 200 ms away with one lost reply then succeeded in 10 of 10 runs instead of none.
On real processes 17 of 78,825 calls still failed, against 8 of 27,213 beside them without it. That shows no gain, so it was dropped. Which promises remain unseen was not traced.

**Wrong guess.** That only a counter of the changes of owner, a new field in every record, could tell a preempted owner from one that has taken the key back.

**Fix.** The preempted owner says so itself. When its phase 1 finds its own record a gap below its new generation, its records carry that record's generation as "owned since". The acquirer compares that with its promise, which is exact.
An owned record has no author, so the value uses that field, which every format and every client of 0.5 already carries. Calls whose hedges were merely outstanding now [wait for them](outstanding-hedge-hides-a-refusal.md).

**Cost.** After a failed `Force`, the key's records are 8 or 9 bytes longer, and it has a lineage in the index, until its owner changes.
An acquirer of 0.5 takes that for a change of owner, and one of its calls ended as unknown in a live upgrade. So only a request of wire 6 leaves the gap of 15,000 that makes an owner write the value.
An owner of 0.5 writes no such value, nor does any before all nodes run 0.6, nor a recovery. Against their records the rule of the two gaps remains.

**Test.** `TestFormerOwnersUnansweredForceSucceedsAfterUnseenPromises`.
