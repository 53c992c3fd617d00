# An outage uses up the wait of a name check

**Found by** the tester of the last changes to name checks, a model, on real processes. [The repetition of polls](../backup/import-fails-on-a-slow-link.md) caused it.

**How it showed.** All nodes lost power during the first poll of `put`, and returned 3.6 s later. `put` fenced a running agent without `--force`.

**Cause.** The 3 s for writers to reconnect counted from the first poll, which now lasted through the outage.

**Fix.** After a poll that no node answered, the wait starts again at the next answer. The check keeps its doubled timeout, so that a slow link does not restart the wait at every poll.

**Test.** `TestPollIsRepeatedIfNoNodeAnswersInTime`.
