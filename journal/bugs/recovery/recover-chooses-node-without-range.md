# `recover` restarted a range from a node that never held it

**Found by** the tester of the operator's tools, a model, on real processes. `544aa63` kept every key.

**How it showed.** A learner had every key of a range, and both voters were lost. Once the ring had new targets, `recover` chose one of those, and the learner erased all 303 keys. An old snapshot of a voter also won against the learner.

**Cause.** [An earlier fix](recover-erases-data.md) let a node's whole store stand in for a range that it does not report. That exceeds a learner's bytes of one range.

**Fix.** A target on its admitted disk is no candidate. The largest learner and the largest damaged or restored disk both become voters, and merge their copies by version.

**Failed attempt.** I first chose one of them, by an estimate of the range's share of the disk, and favored the learner. The tester of disks, a model, broke that both ways:
a learner that had been down won against a voter with one corrupt byte, and a snapshot won against a current learner after deletes. Size does not show which copy is later.

**Cost.** The older copy revives the keys whose tombstones the other has purged, as the command says. Choosing one copy could lose saved writes instead.

**A full node** could never finish the merge, as the tester of recoveries, a model, showed. The larger copy was then the only source, until [the merge could go one way](recover-omits-full-node.md).

**Later,** [cursors replaced sizes](recover-revives-keys-beside-learner.md) as the first criterion.

**Test.** `TestRecoveryChoosesTheBestCopies`.
