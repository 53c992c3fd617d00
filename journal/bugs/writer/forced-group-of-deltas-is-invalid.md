# A voter rejected its own forced acquisition of a large group

**Found by** the invariant that no node rejects a request of its own client as invalid, in `TestCommitsAndLaterPutsOfTheirKeysTravelAsDeltas`.

**How it showed.** `AcquireGroup` with `Force` took four keys near the size limit of a commit. After a preemption it asked a voter to run both phases, which answered `StatusInvalid`. The client fell back to its own phase 1, which a busy owner can preempt for ever.

**Cause.** An anchor and its delta are larger than their value. The client resolves the deltas of a commit that would exceed the limit, and the voter did not.

**Fix.** Both call `wire.FitCommitSize`. It costs the voter's loop the decoding of at most one commit.

**Test.** The same test, case "at the limit", with the tag `invariants`. It reaches the voter's path only in the runs in which the first attempt is preempted.
