# A relay's checks grew with its backlog

**Found by** the profiles of the run at full size.

**How it showed.** Over all profiles of that run's relays, `gate.releaseMessages` took 15% of the CPU time and `Router.checkRange` 25%. Neither served a client, and both grew with the overload.

**Cause.** Each update of a range checked every stream that waited in it. Each late update checked every range, as did each suspicion, and each deadline checked every range whose source was late.
With all sources late, the router's work was thus the square of the number of ranges.

**Fix.** A held stream waits for one event: a watermark, in a heap, or the load of one key or prefix, which the mirror reports. A build with invariants asserts that no load is missed.
A range whose source is late has its own timer, and a late update or a suspicion checks only its ranges. The full run has not been repeated.

**Cost.** A lookup in a map for each change of the cache. A late range no longer profits from the checks of others, so it checks itself every 25 ms, besides its own deadlines.
When a source becomes overdue, the router still compares the deadline of every node.

**Tests.** `TestRelayChecksAHeldWatchOnlyWhenItsLoadEnds` counts no check of 60 held watches during 20 writes, against 3,360 before.
`TestLateSourceCostsNoChecksOfOtherRanges` counts 100 checks of each range in 2 s with 48 late nodes, against 287.
