# An unanswered INCR could succeed unsaved

**Found by** the writer tester, a model, as a lead from the code. A scripted cluster confirmed it. It was not shown on real processes.

**Cause.** The expiry of a record proves its save, because each put draws a new `Expiry.ID`. A put that keeps the deadline, as in the agent's `INCR` and `SET KEEPTTL`, has the ID of the value before it.
If its write was lost and that value expired, the put reported success.

**Fix.** Such a put, like a rewrite, gets no proof from an expiry. It ends with `ErrOutcomeUnknown`.

**Test.** `TestExpiryOfTheKeptDeadlineProvesNoSave`.
