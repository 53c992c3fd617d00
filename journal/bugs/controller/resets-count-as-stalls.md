# Two connection resets demoted a healthy voter

Found by the simulator, with seed 12016659 at `1619545`. It was not run on real processes.

**How it showed.** A reset and a later power loss of one node each ended a [long probe](../replication/stalled-link.md) of it. After the faults `status` was healthy, and that node began to leave.
The controller demoted it in mid-move, which left a range with two voters. The check of planned moves then stopped one of them and held all Raft messages, so the range saved no write.
That check skips a cluster with a demoted node, but the state `leaving` hides a demotion.

**Cause.** `continueLongProbe` counted any error after the first reply as a stall, including a reset. After two, the link was reported as cut until the next long probe has completed its 128 round trips.
The leader ignores that report until both ends have reported for `DemoteAfter`, so after a restart the demotion can follow a healthy `status`.

**Fix.** Only a timeout counts as a stall. Other failures make the link count as cut after eight in a row, so a path that resets each connection after some bytes is still detected.

**Cost.** Such a path is detected six probes later, which is 3 s on a fast link.

**Tests.** `TestTwoResetsOfLongProbesDemoteNoNode` and `TestLinkThatResetsEveryLongProbeCountsAsCut`.

**Since 0.5** the long probe and these tests are [replaced](../../decisions/lagging-voters.md). `TestOccasionalSilenceOrResetsDemoteNoNode` covers resets.
