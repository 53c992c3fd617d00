# A message had no identity but its ID

**Found by** the writer tester and the studio tester, both models, on real processes. The first case was a stated limit of 0.5.

**How it showed.**
1. The `Ack` of an expired message consumed a new message with its ID, which was never applied.
2. A message with a TTL was acknowledged twice, once its receipt had expired.
3. A subscriber that was cut off while a message expired never got the new one with that ID.
4. The agent refused the `Ack` of an expired message with a false reason, while Go accepted it.

**Cause.** The `Ack` accepted any pending message under its key, and with a TTL also an absent key. The queue ignored a pending message whose ID it knew.

**Fix.** A message is identified by the generation of the write that created it. A recovery's copy of an unowned record keeps that in its version, so the stored format is unchanged, and messages of 0.5 have an identity too.
The `Ack` must find that message, and the queue delivers a message with another generation. C's token carries it.
A conditional write that writes nothing no longer rewrites a record that may be saved, which would have changed its generation.

`RKV.ACK` and `FindMessage` name only an ID. So the queue remembers the IDs whose taken message has expired, up to 65,536, and refuses them until the next subscription. Past that bound it refuses every ID of the address.

**Rejected on paper.** `Expiry.ID` identifies only messages with a TTL. A random ID in the value needs a new kind, which subscribers of 0.5 would not deliver.

**Cost.** A message cannot be acknowledged after its expiry, and that failure blocks the commit's keys as any other does. Through the agent, the reuse of an expired ID costs one failed transaction.

**Tests.** `TestNewMessageWithAKnownIDIsDelivered`, `TestAckAcceptsOnlyItsMessageAndCopiesOfIt`, `TestAckOfAnExpiredMessageLeavesANewOneWithItsID`, and the cases "expiry" and "receipt" of `TestInbox`. The case "expiry" asserted the old rule.
The simulator requires that every delivery of a message has one token.

**The studio tester's script** expected the late `Ack` to succeed. Its adapted copy uses the agent's commands of 0.6, and requires a refusal that names the expiry, no saved effect, and a writable key after `RKV.ACQUIRE`.
