# A failed watch removed the reference of a later one

**Found by** the views' tester, a model.

**How it showed.** `Watch`, `Unwatch` and a second `Watch` of one key, and then the first call was cancelled. The second returned nil, and the key was not watched. Prefixes had the same fault.

**Cause.** A failed watch removed one reference by name, also if `Unwatch` had taken its own.

**Fix.** References of incomplete watches are counted apart. An `Unwatch` that must take one records that, and only a watch that had started by then can settle that record.

**Failed attempt.** At first any such watch settled it. Three of 14,000 simulator seeds then kept a key for good: of two incomplete watches, the one that was cancelled had used up the `Unwatch` of the other.
A watch that fails now takes the record only if no other is left for it.

**Rejected.** Letting `Unwatch` ignore incomplete watches would leak the key for a C program that unwatches before its future completes.

**Cost.** 8 bytes for each cell of a view's table, and one more lookup for each key of a watch.

**Tests.** `TestFailedWatchKeepsTheReferenceOfALaterOne`, `TestUnwatchCountsAgainstTheConcurrentWatchThatSucceeds`.
