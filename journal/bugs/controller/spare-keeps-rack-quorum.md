# A spare gave one rack a quorum after the range had regained its own

**Found by** a developer, a model, while following the controller tester's lost writes with one rack. Repeated on five real processes.

**Symptom.** Racks a, a, a, b and c. Node c stopped, then b, and a spare in rack a restored the quorum. After b had returned, all 4 ranges kept two voters in rack a.
That rack could then acknowledge a write alone, and lose it.

**Cause.** A range waited for a node in another rack only if that node was healthy and had capacity. Otherwise any learner could vote, and only a swap for a target node removed it.

**Fix.** The rule is now on the voters, however the learner was chosen. Two voters in distinct racks, neither known to be down, take a third only from an unused rack if their target has one.
A spare that shares a rack is removed once the other two voters are current, unless a swap can replace it. It stays a learner, so a further failure needs no new copy.

**What remains.** A range without a quorum still takes a spare from its survivor's rack if there is no other. That rack also has a quorum while the swap's copy runs.

**Cost.** Such ranges have two voters until the third rack returns or leaves. A `leave` of one of those voters waits as long.

**Tests.** `TestSpareSharesRackOnlyWhileRangeLacksQuorum`, `TestSpareOfFullNodeVotesOnlyFromUnusedRack`.
