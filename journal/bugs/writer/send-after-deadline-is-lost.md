# A `Send` just after the TTL of a message with its ID succeeded, and was never delivered (partly open)

**Found by** the fourth tester of the core, a model. 0.5 has it too.

**How it showed.** With no fault, a sender waited until `GetTTL` showed that the deadline of its message had passed, and sent the ID again with no TTL. 30 ms after the deadline all 20 calls succeeded, and none was delivered.

**Cause.** The old message exists until the nodes have saved its delete, and `Send` takes any value of its key for a duplicate.

**Fix.** `Send` replaces a value whose deadline has passed, as the agent's updates [already did](../agent/update-finds-overdue-key.md). That costs nothing otherwise. On real processes all 20 are delivered.

**A regression,** found by the tester of this fix, a model. With no tombstone between the two messages, a `Call` that still waited for the first got the reply to the second (12 of 12).
It now fails as unknown when it sees a message of another generation. The next tester, a model, made the view skip that message too, with a relay's restart (5 of 5). So a receipt now has its message's generation, in a varint that was always zero and that 0.5 ignores (`TestCallTakesOnlyTheReceiptOfItsMessage`).
A receipt of 0.5 is still taken for any message. The cost: a `Call` ends as unknown if an `import` or an `Acquire` rewrites its pending message, and its repetition gets the reply.

**Open.** A voter starts a TTL when it stores the record, so a pause of 0.5 s makes its deadline that late. If it is the origin of the second `Send`, the old message still counts, and another voter then deletes it: 12 of 43 were lost, and 8 of 50 `INCR`s of an unowned counter.
Two rules were weighed, and neither was built. The least TTL of a quorum would be exact for a sender that has waited out the TTL since its acknowledgement, and is the fix to try. It needs a second voter's deadline in each refusal, which is a change of the protocol. Waiting whenever under 2 s are left rests on a bound of the lateness, and delays every duplicate of a short message.

**Left.** `Create` still gets `ErrExists` in that time. It returns the item, which a read can also show, and loses nothing.

**Test.** `TestSendReplacesAMessageWhoseDeadlineHasPassed`, which fails without the fix. `TestSendAfterADeadlineIsDeliveredDespiteALateVoter` is expected to fail.

**Open, from the fix of `Call`.** A duplicate sender can rewrite a pending message in a new generation. With agents of 0.5 and 0.6 on one ID, 0.01 to 0.2% of calls so ended as unknown, and none of 73,000 with only 0.6. That is safer than another message's reply, so the fix stays.
