# Plain reads stayed at a slow voter beside two fast ones

**Found by** the core tester, a model, on real processes. The [higher bound of the hedge delay](read-hedges-sustain-overload.md) had caused it.

**How it showed.** All three voters took 1 s for 4 s, and two recovered. The median read stayed at 1 s. So it did if one voter slowed down over 10 s.

**Cause.** The hedge delay follows the winning replies. Once it included the slow voter's latency, no read was hedged, and so no faster reply was ever seen. The old bound of 500 ms had ended that only for a voter that took longer.

**Fix.** One in 32 of the reads that have waited for 100 ms is hedged then. If that hedge wins clearly, two more are allowed, and their replies lower the delay.
So the early hedges that gain nothing are at most a 32nd of the slow reads, plus one for each that did gain. The median fell to 13 ms within 2 s of the recovery, and to 22 ms during the ramp.

**Rejected.** One hedge in N alone: the other reads' samples keep the delay up. Comparing probes misses a slow disk, and in a large ring costs about a probe for each read.

**Cost.** 3% more requests while all voters take over 100 ms, as in an overload or from a distant client. The run on 240 nodes has not been repeated.

**Not covered.** A voter that slows down gradually, and stays under 100 ms, keeps the reads of a client without views.

**Tests.** `TestReadsLeaveTheOneVoterThatStaysSlow`. `TestReadsOfEquallySlowVotersAreNotHedged` bounds the cost, and is unchanged.
