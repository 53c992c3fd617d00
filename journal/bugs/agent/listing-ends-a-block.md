# A listing without values ended a block

**Found by** the tester of the writer's fixes, a model, on real processes. 0.5 has it too.

**How it showed.** A transaction with `RKV.ACK` failed, which blocked its player. After an `RKV.OWNED` on any connection, a `SET` saved the message's effect without its acknowledgement, and the message was applied again.

**Cause.** `RKV.OWNED` and `RKV.ADOPT` confirmed every key that they listed, and a confirmation ends a block. Their replies have no values.

**Fix.** They drop the confirmations of blocked keys. Only an acquisition that returns the value ends a block.

**Cost.** After a restart of the agent, a blocked address needs `RKV.ACQUIRE` also if `RKV.OWNED` has listed it, as the manual already said.

**Still open.** A listing still ends a loss. Programs of 0.5 follow `RKV.ADOPT` with `GET` and `SET`, so the end of that loss would have to move to a read that returns the acquired value. `TestListingWithoutValuesEndsNoLoss` shows it.

**Test.** `TestListingWithoutValuesEndsNoBlock`, for both commands.
