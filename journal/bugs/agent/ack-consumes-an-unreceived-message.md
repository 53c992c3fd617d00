# `RKV.ACK` consumed a message that was never received

**Found by** the tester of the writer's fixes, a model, on real processes. 0.5 has it too.

**How it showed.** A message was acknowledged, its receipt expired, and a new message got its ID. A repetition of the first transaction acknowledged the new message, which no `RKV.RECEIVE` had returned.

**Cause.** `RKV.ACK` names only an ID, and accepted any pending message with it.

**Fix.** The message must have been listed by an `RKV.RECEIVE` since its subscription. `Writer.FindMessage` is unchanged, since its caller gets the message itself.

**Cost.** After a new `RKV.SUBSCRIBE`, a client must receive a message again before it acknowledges it.

**A second fix.** If any `RKV.RECEIVE` of the writer had listed the new message, the repetition still looked like its acknowledgement. So `RKV.RECEIVE` now returns a token, the ID with the message's generation, and `RKV.ACK` takes that.
It has the ID's position in the reply, so a program that passes the field on needs no change. One that reads the ID cuts it at the last `@`. To remember the acknowledged IDs instead would not outlast a restart.
Four of the testers' scripts had a literal ID in `RKV.ACK`, and ran with the token in its place.

**Tests.** `TestAckLeavesAMessageThatWasNotReceived` and `TestRepeatedAckLeavesAReceivedMessageWithAReusedID`.
