# The backlog of a spike demoted a node on a slow link

**Found by** a model, when a longer heartbeat changed the schedule of seed 1040 of `TestOverloadOnFiniteHardwareEndsWithItsCause`.

**How it showed.** One of 4 nodes has a link of 10 Mbit/s. It lost its votes just after a spike, in 5 of 16 world seeds with that load, and in 4 before that heartbeat.

**Cause.** While its neighbors worked off the backlog, their entry rate rose from 2,200 to 3,500 a second, and its own fell from 780 to 670. That is 19%, and the limit in an overload was 20%.

**Wrong guess.** The limit of 70% after a lag of 5 s played no part: no neighbor had headroom.

**Fix.** The limit in an overload is 15%. This moves a threshold, and adds no evidence: a spike can still demote a node that is seven times slower than its neighbors.

**Cost.** A node that logs 15 to 20% of its overloaded neighbors' entries keeps its votes until the overload ends, unless it stalls. The node of this seed lagged by 9 s.

**Test.** That seed. All of 40 world seeds with its load pass.
