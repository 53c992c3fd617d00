# Waiting clients starved a node's neighbors

Found by the tester of limits, a model, at `1474bbaf`.

**How it showed.** A range with two slow voters saved 3,000 writes/s for 40 clients, and none for 6,000. Batches took over 1 s.

**Cause.** A batch read 512 clients, or 256 KiB of each relay, whatever that took. Each accepted connection also ran a batch of its own, ahead of the poller. Neighbors then dropped the link, and their new connections waited behind the clients'.

**Attempts.** A limit between two sockets was not enough through relays, where one read holds thousands of requests.

**Fix.** A batch gives clients 3 ms, in reads of 32 KiB, and accepts are paced. It costs a saturated loop more and smaller batches. See [the decision](../../decisions/connection-storms.md).

**Tests.** `TestBatchEndsAfterItsTimeForClients` and `TestBatchReadsOnlyPartOfARelaysBacklog`.
