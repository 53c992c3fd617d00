# One forced acquisition took a key twice around an expiry

**Found by** the tester of the writer's fixes, a model, on real processes. 0.5 has it too, and [the fix of the double take](one-force-takes-a-key-twice.md) left it.

**How it shows.** zone-2 forces a lock with a TTL, and the reply is lost. The lock expires, and zone-1 creates it with `IfAbsent`. The same call takes the new lock too, and succeeds.

**Cause.** The call is repeated while the owner and the lineage are as before. An expiry lists no former owner, and a create skips no generations, so the record does not show the first take.

**Rejected on paper.** Comparing `Expiry.ID` too. Each renewal of a TTL draws a new one, so every unanswered `Force` against an owner that renews its lock would end as unknown.

A mark in the record that creates the key again fails too: after a second expiry the key has no former owner, and nothing tells its creator to write one.

**Fix.** The call needs evidence that the owner has kept the key. An owner that it has preempted [writes since when it has had it](force-mistakes-its-promises-for-a-take-back.md).
Without that, a value with a TTL must be the same value, or be at most one generation above the call's promise, since an expiry and a create take one each.
That also applies after a `ForceAcquire`, which may take a later value with a TTL, and to a call that has outlasted half of the retention.

**Cost.** In those cases an unanswered `Force` ends as unknown if the owner has no such mark, and has taken two generations since, or inherited the gap of a `ForceAcquire`. That needs an owner of 0.5, or a recovery in between.

**Tests.** `TestUnansweredForceDoesNotTakeAKeyThatIsCreatedAfterItsExpiry`, `TestUnansweredForceAtAnOriginDoesNotTakeAKeyThatIsCreatedAfterItsExpiry` and `TestUnansweredForceTakesNoKeyThatIsCreatedAfterTheRetention`.
