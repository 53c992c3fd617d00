# A freed C flush took the error of a failed write

**Found by** the tester of the agent's fixes, a model.

**How it showed.** `ringkv_wait` on a flush timed out, and the program freed the future. The put was then refused, and the next flush and the close returned `RINGKV_OK`.

**Cause.** The flush settled its failures when it completed, whether or not a caller saw the outcome.

**Fix.** The library keeps a reference to each failed flush's future. Before a flush or a close it settles those whose outcome `ringkv_wait` has returned, and drops those that were freed without that.

**Cost.** A program that never waits for its flushes gets the same error from the first one that it does wait for.

**Test.** `test_flush` in `calls.c`.
