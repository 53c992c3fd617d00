# A node on a nearly sufficient link kept its votes for up to 17 s

**Found by** a model, when a change of the router's timers altered the random draws of `TestNeighborOfANearlySufficientLinkCanDieAlthoughAllWritesAreSlow`.

**How it showed.** On busy CPUs the slow node still voted after 10 s in 4 of 42 seeds, and in 5 with that change. Its neighbor's death then stopped the writes.

**Cause.** The node logged 58 to 66% of its neighbors' entries, and counted as slower only up to 60%. Its lag meanwhile grew by a second each second.

**Attempts.** A longer time for a standing queue changed nothing: the neighbors did report headroom. A limit of 70% demoted equal nodes in a spike, which log 63% or more, and so did 70% after 6 s of lagging.

**Fix.** The limit is 70% once the lag itself is 5 s. The equal nodes of the tests lagged by at most 3.9 s while they logged under 70% of a voter with headroom. All 42 seeds now demote within 7.1 s.

**Cost.** An equal node that falls 5 s behind in a spike, beside two with headroom, can lose its votes. The margin rests on nine seeds.

**Tests.** That one, and `TestSaturatedLinksOfEqualNodesDemoteNoNode`.
