# A slow node kept its votes on busy CPUs, and in an overload

**Found by** reruns of a model's stress test on a busy machine, and by a benchmark. One of 6 nodes had a link of 10 Mbit/s or slow flushes, and its neighbor was killed 12 s later. Writes then waited for 30 s.

**Cause.** A node that carries nearly all of its load differs from an equal one at the cluster's capacity only in that the others' writes meet no queue. That was judged by their mean latency, against two syncs and 4 ms.
A round trip of 20 ms exceeds it, and so does waiting for a CPU. In a traced run at a load average of 220, the two healthy voters had means of 15 to 83 ms, and nearly always reported an overload, which forbade every demotion.

**Fix.** A standing queue delays every write, and a busy CPU only some: 21 to 57% of the writes in that run were fast. A quarter now shows headroom, the limit includes the round trip, and headroom outweighs the report of an overload.
The slow node logged 43 to 58% of its neighbors' entries there, so that limit rose from 55 to 60%. Without headroom, an overload only raises the ratios.

**Wrong guess.** A stall of four times the others' is not enough in an overload: a node with half the CPU speed met that by chance. The stall must last 1 s, or be half of the lag.

**Not chosen.** Letting a spare join while the two remaining voters have not pulled each other. In the trace neither pull ended, so no voter was known to hold every write.

**Cost.** An overloaded cluster gives up the throughput of its far slower node, and pays for the spares' copies. `TestOverloadDemotesNoNode` required that a disk with a third of the others' rate keeps its votes, which is this bug. That case is now the second test below.

**Tests.** `TestNeighborOfANearlySufficientLinkCanDieAlthoughAllWritesAreSlow`, `TestNeighborOfASlowDiskCanDieInAnOverload`, `TestLoadAndSlowNodesElsewhereDoNotProtectASlowNode`.
