# A forced acquisition took a key after its deadline

**Found by** the reviewer, a model, in the proof of a proposed [limit](../../decisions/limits.md#a-cancelled-force-can-follow-the-owners-later-writes). The writer tester, a model, had shown the behavior on real processes.

**How it shows.** A contended `Force` returns `ErrOutcomeUnknown` at its context's deadline. The owner saves further writes, and then loses the key to the request that was still in the network. Its writes are kept.

**Cause.** A `ForceAcquire` names a generation, and no deadline. The proof holds for a cancellation, which no request can foresee, but a deadline is known when the request is sent.

**Fix.** The reply that gives the acquirer the generations also has the origin's clock. The request carries that time plus 31/32 of what remains of the call, which the origin's clock passes before the deadline.
From then on the origin refuses the request, also if its phase 1 ends only then. The deadline is the context's, or else `Config.Timeout`, and in the agent `--write-timeout`. An asynchronous call has none.

**Cost.** A request that would have succeeded within the last one-way delay before the deadline is refused. Its reply would have been too late. A node or a relay of 0.5 passes no clock, and the request then has no deadline.

**Test.** `TestForceTakesNoKeyAfterItsDeadline`, which now gives the writer the deadline at which it cancels, and tries nine of them.
