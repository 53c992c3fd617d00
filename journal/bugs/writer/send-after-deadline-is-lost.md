# A `Send` just after the TTL of a message with its ID succeeded, and was never delivered

**Found by** the fourth tester of the core, a model. 0.5 has it too.

**How it showed.** With no fault, a sender waited until `GetTTL` showed that the deadline of its message had passed, and sent the ID again with no TTL. 30 ms after the deadline all 20 calls succeeded, and none was delivered.

**Cause.** The old message exists until the nodes have saved its delete, and `Send` takes any value of its key for a duplicate.

**Fix.** `Send` replaces a value whose deadline has passed, as the agent's updates [already did](../agent/update-finds-overdue-key.md). That costs nothing otherwise. On real processes all 20 are delivered.

**Left.** `Create` still gets `ErrExists` in that time. It returns the item, which a read can also show, and loses nothing.

**Test.** `TestSendReplacesAMessageWhoseDeadlineHasPassed`, which fails without the fix.
