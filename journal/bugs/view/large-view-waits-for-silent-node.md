# A view of a large prefix waited seconds for a silent node

**Found by** the tester of admission, a model, before the release of 0.6. [Weighing a move against the wait](../../decisions/view-moves.md#between-nodes) had caused it.

**How it showed.** A client that was 20 ms from three nodes watched a prefix of 300,000 keys. It stayed at a paused source for all 2.5 s, although a move had made it current in 0.12 s.

**Cause.** The estimate of a move charged a whole round trip for each 1,024 keys, with no bound. It meant a turn of the next node's loop, but included the network. And a prefix is current before its keys have been compared.

**Fix.** A turn is the round trip's excess over the shortest one to that node, and at most 8 turns count. The highest lag is now 0.15 to 0.18 s, and 0.07 s at 2 ms instead of 0.77.
A bound alone would have left 12 round trips, which is 240 ms there.

**Cost.** A client whose every probe of a node has met a queue takes that for the network, and waits for only 4 round trips. Views of 5,000 and 8,000 keys are still current within 5 s of a pause of all nodes.

**What remains.** The 4 round trips. A relay at that distance has a lag of 0.23 to 0.26 s, against 0.19 before moves were weighed.
In the simulator, a change took 150 ms to reach the client of a relay at a round trip of 20 ms, and 360 ms at 80 ms: `TestDistantRelayLeavesASilentNodeWithinTwoHundredMilliseconds`.
A range of 100 keys, whose move is not weighed, took 340 ms there, so a lower factor would not be enough.

**Test.** `TestViewOfALargePrefixLeavesASilentSourceWithinABoundedTime`.
