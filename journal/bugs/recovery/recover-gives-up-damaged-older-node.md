# `recover` gives up the last copy on a damaged node of `544aa63`

**Found by** the operator's tester, a model, on real processes.

**How it showed.** Two voters were lost in an unfinished upgrade, and the third, on `544aa63`, had found one flipped byte. `recover` restarted the range empty: 573 of 3,000 keys were lost with 5 nodes, and all with 3.

**Cause.** A damaged node has a new disk ID. Its reply of format version 3 does not say that the disk is new or what it holds, so the survey counted it as silent.

**Fix.** The command refuses, also in a dry run, while a member's address answers with an earlier format and another disk. It names the node. After that node's upgrade, the same recovery kept 2,999 and 3,000 keys with 3 and 5 nodes.
The old node cannot be made to report its ranges, so a recovery beside it could only guess.

**Cost.** An empty node of `544aa63` must be upgraded or stopped before `recover` too.

**Test.** `TestRecoverIsRefusedBesideAnEarlierReleaseOnAnotherDisk`.

## An intact node of `544aa63` decided

**Found by** the tester of mixed clusters, a model, on real processes.

**How it showed.** The operator upgraded only the damaged node, as the refusal said. `recover` then restarted the range from an empty node, and 580 of 3,000 keys were lost with 5 nodes.

**Cause.** The leader, or the receiver's delegate, decides. One of `544aa63` ignores damaged disks and cursors: it takes any running voter, or else the largest learner, and never merges.

**Fix.** The command refuses while any answering member has an earlier format, and names them all, if there may be copies to choose between:
a member runs on another disk, a range has no running voter, or it has one and a running learner. After those upgrades, the recovery kept 2,949 to 3,000 keys with 3, 4, 5 and 9 nodes.

**Rejected.** Refusing every recovery beside such a node. With one voter and no other copy, every release takes the same source, and a restart during an outage is a further risk.

**Cost.** The upgrade must end during the outage. Its restarts leave the voters' disks unverified, which the recovery reports.
The command cannot tell `36fdf8d` from this release, so a node of it still decides by its own rules. So does one of `544aa63` in a restart of the controller, without the writer history.

**Test.** `TestRecoverIsRefusedIfAnEarlierReleaseMayChooseBetweenCopies`.
