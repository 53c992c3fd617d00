# The compaction of the index hid timers from a pass

**Found by** the tester of the core, a model, by reading. A test of the store then missed 10 of 1,143 timers. It was not staged on real processes.

**Cause.** A pass goes from the last timer to the first. `MoveCell` removed a key's timer and added it at the end, behind every pass in progress.
The next expiry pass finds such a key, so none stayed for ever. But a pass of `ListTimers` is not repeated, so a new replica could keep a deadline that was late by the age of the key.

**Fix.** `MoveCell` returns the timer to its position.

**Cost.** Two more copies of a timer for each moved key with one.

**Test.** `TestPassListsEveryTimerWhileTheIndexIsCompacted`.
