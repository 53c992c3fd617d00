# A listing without values ended a block

**Found by** the tester of the writer's fixes, a model, on real processes. 0.5 has it too.

**How it showed.** A transaction with `RKV.ACK` failed, which blocked its player. After an `RKV.OWNED` on any connection, a `SET` saved the message's effect without its acknowledgement, and the message was applied again.

**Cause.** `RKV.OWNED` and `RKV.ADOPT` confirmed every key that they listed, and a confirmation ends a block. Their replies have no values.

**Fix.** Only an acquisition that returns the value ends a block.

**Cost.** After a restart of the agent, a blocked address needs `RKV.ACQUIRE` also if `RKV.OWNED` has listed it, as the manual already said.

**The same for a loss.** A listing also ended the loss of a key that an adoption had returned, so a periodic `SET` replaced the other name's writes. Both commands now confirm no key at all, which replaces the cases for blocks and for closed connections.
A read was no better place for the confirmation, since any connection's `GET` would end the loss. A program of 0.5 that follows `RKV.ADOPT` with `GET` and `SET` gets `NOTOWNER` for such a key, and the error now says that it must acquire it.

**Tests.** `TestListingWithoutValuesEndsNoBlock` and `TestListingWithoutValuesEndsNoLoss`. `TestLostKeyIsWritableOnlyOnceAReplyHasItsValue` replaces a test that required the bug.
