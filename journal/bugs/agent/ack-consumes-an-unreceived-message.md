# `RKV.ACK` consumed a message that was never received

**Found by** the tester of the writer's fixes, a model, on real processes. 0.5 has it too.

**How it showed.** A message was acknowledged, its receipt expired, and a new message got its ID. A repetition of the first transaction acknowledged the new message, which no `RKV.RECEIVE` had returned.

**Cause.** `RKV.ACK` names only an ID, and accepted any pending message with it.

**Fix.** The message must have been listed by an `RKV.RECEIVE` since its subscription. `Writer.FindMessage` is unchanged, since its caller gets the message itself.

**Cost.** After a new `RKV.SUBSCRIBE`, a client must receive a message again before it acknowledges it.

**Still open.** If any `RKV.RECEIVE` of the writer has listed the new message, the repetition looks exactly like its acknowledgement. That needs a token in `RKV.RECEIVE` and `RKV.ACK`, as in C.
To remember the acknowledged IDs instead would fill the bounded set of expired IDs, which then refuses every ID of a busy address. `TestRepeatedAckLeavesAReceivedMessageWithAReusedID` shows it.

**Test.** `TestAckLeavesAMessageThatWasNotReceived`.
