# An equal node lost its votes at the start of an overload

**Found by** `TestSaturatedLinksOfEqualNodesDemoteNoNode`, at three seeds, after [headroom became a share of fast writes](slow-node-keeps-its-votes-on-busy-cpus.md). A node that had not failed was demoted.

**Cause.** The share covers 3 s. When the load rose, the fast writes from before still made up 40 to 74% of it, although every later write met a queue. So the neighbors reported headroom.
At two seeds the lagging node's entry rate had meanwhile fallen to 57 or 58% of theirs, under the limit of 60%. At the third it had a slower link, and was demoted half a second into a spike. The earlier mean latency had shown such a queue at once.

**Fix.** A node has no headroom for 3 s after all its writes of 250 ms have met a queue, and tells the leader at once, as for an overload. A pause does not count, since no write is saved in it.

**Wrong guesses.** The third seed still failed with 500 ms, since its demotion was due 480 ms into the spike. It also failed with 250 ms while the leader learned of the queue only from the next regular heartbeat.

**Cost.** On CPUs so busy that no write of 250 ms is fast, a link that nearly suffices keeps its votes for longer. The simulated busy CPUs do not reach that. The stress test on real processes was not repeated.

**Tests.** That one, and `TestStandingQueueEndsHeadroomButPausesDoNot`.
