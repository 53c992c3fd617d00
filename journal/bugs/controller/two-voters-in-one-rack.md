# A full or dead rack put two voters in another

**Found by** the tester of the controller, a model, on real processes.

**How it showed.** Six nodes in three racks, of which one has full disks or is down. After `--replace-after`, every range had two voters in one rack. That rack was then cut off with a writer, and lost: so were all 50 acknowledged writes.

**Cause.** The spare for a full disk was chosen like that for a range without a quorum, which takes any rack. A replacement checked only that three nodes remain.

**Fix.** While a range has its quorum, a spare must be in another rack than both voters, unless the plan itself shares one. The last nodes of a third rack are not replaced.

**Cost.** Those ranges keep two voters until the rack returns, a node joins, or the operator runs `leave`. A range that then loses one of them still takes a spare from any rack, [until the voter returns](spare-keeps-rack-quorum.md).
The simulator's operator now runs that `leave` for a destroyed node.

**Tests.** `TestSpareOfFullNodeVotesOnlyFromUnusedRack`, `TestThirdRackIsNotReplaced`.
