# A forced acquisition mistakes its own promises for a take-back (open)

**Found by** the tester of the writer's fixes, a model, on real processes with no fault. [The fix of the double take](one-force-takes-a-key-twice.md) introduced it, so 0.5 does not have it.

**How it shows.** Two zones force 20 keys back and forth on a loaded machine, and the owner puts every 2 ms. 21 of about 98,000 calls ended early with `ErrOutcomeUnknown`. Calls for keys that the acquirer had never owned did not.

**Cause.** A former owner's unanswered call takes two generation gaps above the last record that it has seen for a take and a take-back.
But each forced phase 1 leaves a gap, which the preempted owner inherits. So do the call's own hedges, and a `ForceAcquire` that fails after its promise.

**Attempt.** The call also counted the gaps from the headers that it reads for a `ForceAcquire`, and from the late replies to its hedges. In the simulator, an acquirer 200 ms away with one lost reply then succeeded in 10 of 10 runs instead of none.
On real processes 17 of 78,825 calls still failed, against 8 of 27,213 beside them without it. That shows no gain, so it was dropped. Which promises remain unseen was not traced.

**Why it is open.** An owner that was preempted twice can have the same name, lineage and generation as one that has taken the key back. Only a counter of the changes of owner tells them apart, and that is a new field on the wire and on disk.
Until then the call reports an unknown outcome, which is safe: the caller repeats it.

**Test.** `TestFormerOwnersUnansweredForceSucceedsAfterAnUnseenPromise`, a known issue.
