# A burst of large values never arrived

Found by the tester of limits, a model, at `1474bbaf`.

**How it showed.** After 1,000 to 1,500 clients had each written 1 MiB at once, they sent hundreds of MB/s for good, and the nodes saved 2 to 14 MB/s.

**Cause.** A node read all messages at once. Their parts exceeded its limit, and it closed the connections that held more than the average, which were the nearest to their end.

**Attempts.** With the tester's sizes, the unchanged build drained on this machine. It fails with 1,500 clients and nodes of 1 GiB.

**Fix.** A node or relay reserves memory for a whole message, and leaves the others in their sockets. It sends those clients an empty acknowledgement each second, so that they do not find it silent.
A client whose socket takes no byte for 10 s still loses its connection, but the server has then read little of it. [The decision](../../decisions/connection-storms.md) has the costs.

**Tests.** `TestLargeMessagesBeyondTheLimitWaitInTheirSocketsAndAllArrive` and `TestStalledLargeMessageLosesItsMemoryToOneThatWaits`.
