# An upgrade reported a running writer as closed

**Found by** the tester of the controller's fixes, a model. It was a regression of [the repair of missed closes](recover-loses-confirmed-open.md).

**How it showed.** A `recover` on an earlier release lost the last open of a name. After the upgrade, `RKV.WRITERS` called its running writer `closed`.

**Cause.** That release never set `MayHaveSuccessor`, so `restoreLostCloses` took the successor's fence for a close.

**Fix.** The leader asks the nodes for a successor, unless the table shows that another name has the fence's epoch.

**Cost.** More lost closes need a query. If an earlier release stored the fence and no name has that epoch, a closed name stays open.

**Test.** `TestSuccessorStaysOpenAfterARecoveryByAnEarlierRelease`.

A name also stayed open if a recovery lost both its reopening and its close. [The writer history](recover-loses-ends-of-names.md) restores both, unless only the fence has survived.
