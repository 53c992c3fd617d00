# A forced acquisition takes a key after its deadline (open)

**Found by** the reviewer, a model, in the proof of a proposed [limit](../../decisions/limits.md#a-cancelled-force-can-follow-the-owners-later-writes). The writer tester, a model, had shown the behavior on real processes.

**How it shows.** A contended `Force` returns `ErrOutcomeUnknown` at its context's deadline. The owner saves further writes, and then loses the key to the request that was still in the network. Its writes are kept.

**Cause.** A `ForceAcquire` names a generation, and no deadline. The proof holds for a cancellation, which no request can foresee, but a deadline is known when the request is sent.

**A fix, not built.** The request would carry a time on its origin's clock, derived from an earlier reply, that cannot be later than the deadline. The origin would refuse it from then on. That needs a new field in two messages.

**Test.** `TestForceTakesNoKeyAfterItsDeadline`, a known issue.
