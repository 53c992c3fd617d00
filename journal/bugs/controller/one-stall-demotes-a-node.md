# One past stall demoted a node that had recovered

**Found by** the simulator, with `-relays` at seed 63700409 of `3bd26bca`. A node resumed from a pause, the cluster became healthy, and the node then lost its votes just as a neighbor paused. A write waited for 30 s.

**Cause.** A node's delay includes its longest recent sync or pause, and a demotion needs a delay in every report for `DemoteAfter`. A node reports one stall for as long as it remembers it, so one event counted as a lasting lag.
A pause is remembered for 2 s, which only the simulator's short `DemoteAfter` is below. But a sync is remembered for twice its duration: with the timeouts of production, one sync of 1.8 s cost a node its votes for 21 s.

**Fix.** A report also has the age of the last such stall. The lag lasts until its cause was last present, not until it was last reported.

**Not chosen.** A shorter memory ties two constants together, and misses a node that stalls every 1.5 s.

**Test.** `TestOneLongSyncDemotesNoNode`.
