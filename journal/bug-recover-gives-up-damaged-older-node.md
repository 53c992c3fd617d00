# `recover` gives up the last copy on a damaged node of `544aa63`

**Found by** the operator's tester, a model, on real processes.

**How it showed.** Two voters were lost in an unfinished upgrade, and the third, on `544aa63`, had found one flipped byte. `recover` restarted the range empty: 573 of 3,000 keys were lost with 5 nodes, and all with 3.

**Cause.** A damaged node has a new disk ID. Its reply of format version 3 does not say that the disk is new or what it holds, so the survey counted it as silent.

**Fix.** The command refuses, also in a dry run, while a member's address answers with an earlier format and another disk. It names the node. After that node's upgrade, the same recovery kept 2,999 and 3,000 keys with 3 and 5 nodes.
The old node cannot be made to report its ranges, so a recovery beside it could only guess.

**Cost.** An empty node of `544aa63` must be upgraded or stopped before `recover` too.

**Test.** `TestRecoverIsRefusedBesideAnEarlierReleaseOnAnotherDisk`.
