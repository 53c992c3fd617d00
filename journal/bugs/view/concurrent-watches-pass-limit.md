# Concurrent watches of the same keys passed `MaxBytes`

**Found by** the views' tester, a model.

**How it showed.** Of two calls, one got `ErrViewFull`, and the other loaded 100 MB into a view of 1 MiB.

**Cause.** Only the call that inserted the entries could fail for their size.

**Fix.** Any watch of a key that is not loaded can.

**Cost.** None.

**Test.** `TestConcurrentWatchesOfTheSameKeysAllFailPastMaxBytes`.
