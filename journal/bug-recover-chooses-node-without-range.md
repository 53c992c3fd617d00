# `recover` restarted a range from a node that never held it

**Found by** the tester of the operator's tools, a model, on real processes. `544aa63` kept every key.

**How it showed.** A learner had every key of a range, and both voters were lost. Once the ring had new targets, `recover` chose one of those, and the learner erased all 303 keys. An old snapshot of a voter also won against the learner.

**Cause.** [An earlier fix](bug-recover-erases-data.md) let a node's whole store stand in for a range that it does not report. That exceeds a learner's bytes of one range.

**Fix.** A target on its admitted disk counts as empty. Any other node without a report counts with the range's share of its store, and a damaged or outdated disk with three quarters of that.

**Rejected.** Always preferring the learner: one that has just begun to copy would win against a disk with one bad block. Merging both copies: an old snapshot would revive deleted keys beside a complete learner.

**Limit.** The share is an estimate. A snapshot wins if the range has shrunk by over a quarter since, or if its other ranges are much larger. The dry run names the source.

**Cost.** None.

**Tests.** `TestRecoveryChoosesTheBestCopies`, `TestRecoveryComparesALearnerWithTheRangesShareOfAnotherDisk`. Both of the tester's scripts keep every key on real processes.
