# A replacement or a leave filled every index

**Found by** the operator's tester, a model.

**How it showed.** Four nodes at 90% of their indexes lost one. The replacement filled the others, and every new key was refused. A `leave` did the same, and could not finish.
`status` then called each range unwritable, though overwrites were saved.

**Cause.** Placement compared only values with disks, and `leave` checked nothing. A node with a full index reported no range as accepting.

**Fix.** A node sends `NodeUsage`, with each range's share of its index, whenever that has changed by 1/1024 of the limit. Placement sums values and index bytes (`capacity.go`),
and counts the growth of the checkpoint files as disk. A replacement waits, and a `leave` is refused, if a node that gains data would pass the limit at which it refuses clients' keys.
A single copy may go up to the second limit, so that an empty disk in a full cluster still gets its ranges back. A full index no longer makes a range unwritable.

**Cost.** A cluster over 75% of its indexes keeps two replicas of a failed node's ranges until a node is added; `status` says so. Keys count by their number, not their length.
A node of the last release reports no shares, so the check is whole only after the upgrade.

**Tests.** `TestNoReplacementThatWouldFillAnIndex`, `TestLeaveThatWouldFillAnIndexOrADiskIsRefused`, `TestEmptyDiskGetsItsCopyPastTheLimitForClients`, `TestNodeIsNotReplacedIfThatWouldFillTheIndexes`.
