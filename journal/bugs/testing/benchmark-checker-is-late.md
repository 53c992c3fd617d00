# A starved load process reported violations that were its own

**Found by** the lead, a model, in the [second run at full size](../../measurements/full-target.md): 15,242 violations, all on one machine that had lost about 75% of its time.

**Cause,** by reading. A goroutine marked each write of another process as issued, 10 s before its time. If it ran more than 10 s late, a correct delivery counted as `unissued_write_visible`, and then as `undelivered_write`.

**Fix.** All writes of other processes are marked before the run, and each answer is compared with the clock. The bound is still 10 s, and the goroutine is gone.

**Test.** `TestRemoteWriteIsVisibleOnlyNearItsScheduledTime`. The run was not repeated, so nothing proves that all 15,242 were false.
