# A write saved the effect of a lost or refused transaction (partly a limit)

**Found by** the check of messages of 0.5, and by the testers of the connectors and of the leads, all models.

**How it showed.** The agent was killed with an unread `EXEC`, and the zone's next `SET` saved a gift that was then delivered again: 120 gold after a gift of 10 to 100.
A command that was refused before it was queued left its key writable. An `EXEC` that got `OVERLOADED` left the transaction open, so later writes answered `QUEUED`.

**Cause.** Keys were blocked only by a transaction that the agent had queued to its end.

**Options.** A first fix blocked an address only if a connection had closed since the delivery. The tester of the agent's fixes, a model, applied a gift twice after a reset on one side,
after a close before the delivery, and in a key beside the address. Any unrelated close also blocked addresses. No event at the agent marks the loss of a command, so that rule is deleted.
Reading the inbox before each first write of an epoch needs no local state, but adds a round trip for programs without messages.

**Fix.** The agent knows what it has delivered, and all keys of a commit have the address's tag.

- While a delivered message is unacknowledged, a write of its tag is refused, unless it acknowledges the tag's oldest messages. That blocks no key, so the acknowledgement can follow.
- While such an address is blocked, so is each key of its tag that the client has not acquired since.
- Addresses with deliveries get a [marker](state-directory-hides-blocked-keys.md) before the reply, and the name's next writer starts with them blocked.
- Each command of a transaction is recorded before any check, and the reader keeps the keys of a refused one. A close inside a transaction blocks its keys.
- The name of a command needs no memory, and `EXEC` ends its transaction whatever its reply.

**Cost.** One conditional write for a reply with a new address. A save, release or trade that races with a delivery to its tag fails, also in a healthy agent, and after a failed trade the program acquires again.
After a crash, addresses with recent messages are blocked although those were acknowledged. The payer of an unread transaction is a [limit](../../decisions/limits.md).

**Tests.** `TestMessagesSurviveLostAndRepeatedCommands`, and `testCommandMemory` in `TestAgent`.
