# One forced acquisition takes a key twice around an expiry (open)

**Found by** the tester of the writer's fixes, a model, on real processes. 0.5 has it too, and [the fix of the double take](one-force-takes-a-key-twice.md) left it.

**How it shows.** zone-2 forces a lock with a TTL, and the reply is lost. The lock expires, and zone-1 creates it with `IfAbsent`. The same call takes the new lock too, and succeeds.

**Cause.** The call is repeated while the owner and the lineage are as before. An expiry lists no former owner, and a create skips no generations, so the record does not show the first take.

**Rejected on paper.** Comparing `Expiry.ID` too. Each renewal of a TTL draws a new one, so every unanswered `Force` against an owner that renews its lock would end as unknown.

**Why it is open.** It needs the same [counter of the changes of owner](force-mistakes-its-promises-for-a-take-back.md), which an expiry would have to keep.

**Test.** `TestUnansweredForceDoesNotTakeAKeyThatIsCreatedAfterItsExpiry`, a known issue.
