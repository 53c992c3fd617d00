# A flush that was repeated on its connection confirmed a failed write (partly open)

**Found by** the tester of claims and delayed writes, a model, from the code.

**How it showed.** A client sent `RKV.FLUSH` to a paused agent, and again 0.5 s later. The replies were `NOTOWNER` and `OK`. A library that keeps its connection after a timeout delivers only the second.

**Cause.** The [first fix](bug-lost-flush-reply.md) kept the failure for new connections. The connection's own cursor still advanced at the first report.

**Fix.** The connection keeps the error, and each flush or `QUIT` repeats it until a receipt: a command that arrives after all output was delivered. A flush that timed out in the agent covers nothing, so its error is not kept.

**Cost.** After a failure, the later flushes of the same pipeline fail too, although their own writes may be saved.

**What remains.** If the reply arrives, the library discards it, and the repetition follows, the agent sees the same bytes as from a client that has handled the error. That client needs its `OK`.
Only an acknowledgement in the command could separate them, and every present client would have to send it.

**Tests.** `TestAsyncWrites/flush_before_the_last_reply`. `flush_after_a_lost_reply` expected `OK` from its second pipelined command, and now expects the error. `TestFlushAfterADiscardedReplyFails` is expected to fail.
