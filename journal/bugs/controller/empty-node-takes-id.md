# An empty node took a member's ID, and that member's disk was discarded

**Found by** the long simulation. A developer, a model, repeated it on seven real processes.

**Symptom.** Two nodes that shared no range exchanged addresses, and one had lost its disk. It started 12 s before the other. The intact disk was then discarded as outdated, so two nodes copied their data instead of one. No write was lost.

**Cause.** An empty node is the member at its address. The ring admitted its disk as soon as no range needed the old one, which takes milliseconds.

**Fix.** An address identifies the member only if no other member is silent. Otherwise the ring keeps the old disk ID until all report, or until the member has been down for `--replace-after`, like any node that may return.
`status` names the silent member. There is no wait if the directory has the member's identity, if a recovery has given up the old disk, or if one of the member's ranges lacks a quorum.
A controller replica on a node that runs without its disk now moves after 30 s, like that of a silent one.

**Rejected.**

- Waiting only at the placeholder address of a displaced member: the empty node may start first.
- Giving the ID back to the old disk: the controller no longer knows its position, and an old clone could then evict a running node.

**What remains.** The intact disk is still discarded if the other member has been replaced, if the empty node's machine was no member, or if it lost power under 2 s earlier. The controller then sees exactly what it sees at the replacement of a disk.
The disk is in no voter set by then, and the two other voters hold every saved write.

**Cost.** If a disk is replaced while an unrelated node is down, its ranges have two voters for up to `--replace-after`.

**Tests.** `TestEmptyNodeWaitsForMemberWhoseAddressItHasTaken`, `TestEmptyNodeWaitsNoLongerThanReplaceAfter`, `TestEmptyNodeDoesNotWaitIfItsRangeLacksQuorum`.
