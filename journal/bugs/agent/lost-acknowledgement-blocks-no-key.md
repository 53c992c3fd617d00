# A write saved the effect of a lost or refused transaction (partly a limit)

**Found by** the check of messages of 0.5, and by the testers of the connectors and of the leads, all models.

**How it showed.** The agent was killed with an unread `EXEC`, and the zone's next `SET` saved a gift that was then delivered again: 120 gold after a gift of 10 to 100.
A command that was refused before it was queued left its key writable. An `EXEC` that got `OVERLOADED` left the transaction open, so later writes answered `QUEUED`.

**Cause.** Keys were blocked only by a transaction that the agent had queued to its end.

**Options.** Refusing every write of an address with an unacknowledged delivery is exact, but fails saves and trades that race with a delivery in a healthy agent.
Reading the inbox before each first write of an epoch needs no local state, but adds a round trip for programs without messages.

**Fix.** The agent knows what it has delivered, and sees the events that lose a command.

- After any connection closes, a write that skips an earlier delivery blocks its address.
- Addresses with deliveries are synced to the state directory before the reply, and the name's next writer starts with them blocked.
- Each command of a transaction is recorded before any check, and the reader keeps the keys of a refused one. A close inside a transaction blocks its keys.
- The name of a command needs no memory, and `EXEC` ends its transaction whatever its reply.

**Cost.** One sync for a reply with a new address. A program that holds a message unacknowledged must acquire again if it writes the address after any connection has closed.
After a crash, addresses with recent messages are blocked although those were acknowledged. An agent with another state directory blocks nothing. Other keys of an unread transaction are a [limit](../../decisions/limits.md).

**Tests.** `TestMessagesSurviveLostAndRepeatedCommands`, and `testCommandMemory` in `TestAgent`.
