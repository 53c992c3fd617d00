# A closed connection's pipeline still overwrote a later write on TCP

**Found by** the tester of the agent's fixes, a model.

**How it showed.**
- After a pause of the agent, a pipeline of 1.5 MB on a closed connection replaced an acknowledged newer value, with no packet loss.
- So did a retransmitted pipeline whose write ran over 100 ms after it arrived.
- `producer | nc -N` had 130 of 1,000 writes refused whose keys nobody else used.

**Cause.** The first fix suspected only a write within 100 ms after a gap in its input, and waited for the close without reading. A close behind a full window cannot arrive until the agent reads. Its table of last writers was indexed by hash, with no check of the key.

**Fix.** The rule on gaps is gone. Each connection has `verifiedAt`, the last time at which it was evidently open. It starts at the first SYN-ACK, from `TCP_INFO`, which covers the listener's backlog and a lost handshake ACK.
If another connection has written the key since then, and that time is 10 ms old, the agent reads ahead until two round trips bring less than a segment. Either the close has come, and every such write is refused, or `verifiedAt` advances.
The check and the submission are one step under a mutex. Before, the later write could come between them.

The last writers are two generations of 100,000 hashes of 64 bits. A connection verifies once in each generation, and a closed one keeps the generations that it found, so its own writes displace nothing.

Without `--writer` the same check covers `RKV.OPEN`, which had none: a delayed one fenced the later writer, and its own writes followed.

**Rejected.** Advancing `verifiedAt` at each long wait for input: a second loss within one pipeline looks the same. Refusing the write when reading ahead is full: a healthy bulk load would fail on any key that a pool had written.

**Cost.** A contended write waits for two round trips and 0.2 ms, at most once in 10 ms for each connection, and longer while its client streams. The generations take up to 7 MB.
A client that half-closes at once is refused a key that another connection wrote at any time since its last check.

**Tests.** `TestCloseBehindAFullWindowIsFound`, `TestDelayedPipelineLosesOnlyItsContendedWrite`, `TestDelayedOpenDoesNotFenceALaterOne`, `TestWriteBeforeTheAcceptCountsAsLater`, `TestOwnWritesDisplaceNoNeededStamp`, `TestForgottenStampsRefuseOnlyAClosedConnection`.
