# A flush that was repeated on its connection confirmed a failed write

**Found by** the tester of claims and delayed writes, a model, from the code.

**How it showed.** A client sent `RKV.FLUSH` to a paused agent, and again 0.5 s later. The replies were `NOTOWNER` and `OK`. A library that keeps its connection after a timeout delivers only the second.

**Cause.** The [first fix](lost-flush-reply.md) kept the failure for new connections. The connection's own cursor still advanced at the first report.

**Fix.** The connection keeps the error, and each flush or `QUIT` repeats it until a receipt: a command that arrives after all output was delivered. A flush that timed out in the agent covers nothing, so its error is not kept.

**Cost.** After a failure, the later flushes of the same pipeline fail too, although their own writes may be saved.

**What remains.** The reply arrives, the library discards it, and the repetition gets `OK`. The agent cannot fix that within its promises.

*Proof.* Client A reads the error, drops the key and flushes again. Client B's library discards the error, and B flushes again. Both send the same bytes, and can do so at the same times, since the agent does not know B's timeout.
So both get the same reply. The manual of `544aa63` promises A an `OK`, since no write has failed "since the last flush", and B needs the error.

An error that lasts until the key is written again never ends for A, which does not own the key. One that lasts until an acknowledgement fails every later flush of every released client.
Repeating only the errors of slow flushes does not cover a reply that the network or the client delayed.

**Tests.** `TestAsyncWrites/flush_before_the_last_reply`. `flush_after_a_lost_reply` expected `OK` from its second pipelined command, and now expects the error. `TestFlushAfterADiscardedReplyFails` is expected to fail.

## The acknowledgement

Release 0.5 takes the option that the proof leaves, and breaks programs that go on after an error. The error carries a random number, and flushes fail until `RKV.FLUSH ACK number`.
That deleted the receipts, the socket that reported whether its reader was blocked, the check before a reply's last byte, and the 10 minutes. `TestFlushAfterADiscardedReplyFails` passes.

| option | result |
|---|---|
| The acknowledgement settles only the connection that sends it | A pool that alternates between two connections flushes on one and acknowledges on the other, for ever |
| One number for each failure, and an acknowledgement settles it everywhere | Under `--writer`, one process takes the failure from another: the bug that [flush-confirms-failed-write.md](flush-confirms-failed-write.md) fixed |
| A new number whenever a flush covers more writes | Built first. Two threads of a pool outdate each other's numbers. A connection now keeps its first report until that is acknowledged |
| Keep the 10 minutes for a failure whose connection has closed | Protects a second process that reconnects after the first has acknowledged. But with a command-line client, which connects for each command, the acknowledgement would seem to do nothing |

**What it gives up.** Connections are anonymous. A process that shares `--writer`, loses its connection, and reconnects only after another has acknowledged, gets `OK`. In 0.4 that took 10 minutes.
No finite rule closes this, so the contract says that such a process repeats its unconfirmed writes, as it must without `--writer`.
