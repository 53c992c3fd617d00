# A repeated `RKV.FLUSH` confirmed a failed write

**Found by** the tester of the agent's fixes, a model.

**How it showed.** The `NOTOWNER` reply of a flush was lost on TCP. redis-py timed out, reconnected, repeated the flush, and returned `OK`.

**Cause.** A failure was settled when its connection's reply was encoded. The agent revoked that after a reset or an early hang-up, and then only for the last flush of a pipeline.

**Fix.** A report settles nothing of its own source. `SettleReports` does, and the agent calls it on a receipt: a command other than `QUIT` that was not yet there when the reply was sent, on an open connection whose output is all acknowledged.
A connection that ends without one starts the 10 minutes that a report to another connection starts.

A name of `RKV.OPEN` lost its failure after 4,096 other such names. It now leaves its hash, and past 262,144 hashes every name counts as failed.

**Rejected.** Never settling before the 10 minutes: each new connection of a pool would fail once for an error that was handled. A close as the receipt: a client that times out closes too.

**Limit.** A client library that receives the reply, discards it, and goes on using the connection looks like one that delivered it.

**Cost.** If a client closes right after a failed flush, new connections get the error again. An inherited failure keeps its deadline, or a job that exits at each error would fail forever.

**Tests.** `TestAsyncWrites/flush_after_a_lost_reply`, `TestEvictedNameKeepsItsFailure`, `TestInheritedFailureEndsAfterItsRetention`.
