# A flush confirmed a write that had failed

**Found by** the connectors' tester, a model.

**How it showed.** With two incomplete `ringkv_flush` calls, the one after a refused put gave `RINGKV_OK` and the other its error. Under `--writer`, one connection's `RKV.FLUSH` took the `NOTOWNER` of another. A flush of a fenced writer succeeded.

**Cause.** A writer had one list of failures, and whichever flush ended first emptied it.

**Fix.** `client.FailureLog` numbers the asynchronous writes. A flush fixes its last number when it is called, and reads the log through a cursor, so it takes nothing from another.
A failure is settled once its own source has been given it, and only cursors that are created later skip it. In the agent each connection is a source with one cursor. Its writers track only `RKV.SETASYNC`, since every other write has its own reply.

**Limit.** Go and C calls carry no identity of a caller, so a writer is one source there. A flush that starts after another has returned an error does not repeat it. Otherwise one refused write would fail every later flush.

**Rejected.** Giving a connection only its own failures: a pool writes on one connection and flushes on another.

**Cost.** Under `--writer`, one refused write fails one flush of every open connection.

**Tests.** `testConcurrentFlushes`, `testFlushOfStoppedWriter`, `test_flush` in `calls.c`, `TestAsyncWrites/flush_of_another_connection`.
