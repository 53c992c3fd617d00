# An abandoned put created a deleted key again

**Found by** the tester of the agent's incomplete writes, a model, on real processes.

**How it showed.** In an outage, name A sent puts of absent keys and closed. Afterwards B's `SET` on the same agent got `OK`, and C, on a second agent, took and deleted the key. A's older put then created it again: 28 to 50 keys in each of 3 runs.

**Cause.** To [end a stall](agent-abandoned-put-blocks-owner.md), a put without options did not wait for an abandoned one. That assumed that any write that ends B's ownership waits, but only this agent's writes do.

**Fix.** The exemption is removed. Every write waits for another name's abandoned writes of its keys.

**Cost.** In an outage, such a put gets `UNAVAILABLE`, even from the key's owner: the connection's first after `--write-timeout`, and the next ones at once.

**Tests.** `TestAbandonedWritesOfAFormerOwnerStallTheOwnerOnlyOnce`, which fails with the exemption, and `TestWriteWaitsForAnAbandonedWriteOfAnotherName`.
