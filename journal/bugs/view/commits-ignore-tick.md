# Commits ignored `SetTick`

**Found by** the views' tester, a model.

**How it showed.** A key that commits wrote was delivered 800 times in 50 ticks.

**Cause.** Groups had a task of their own, which ran at once.

**Fix.** A group waits for its client's next flush, unless a load needs it. A commit that waits for its own view asks for such a load, so that it does not wait for the tick.

**Cost.** That load, for a client with a tick whose commit creates a watched key.

**Test.** `TestCommitsAreDeliveredByTick`.
