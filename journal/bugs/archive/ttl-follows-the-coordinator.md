# The archive counted TTLs by its coordinator's uptime

**Found by** three testers, all models: the archive's, the studio's, and the one who read the reports.

**How it showed.** After all nodes had been down for 32 s, a key with 29 s left had 1 ns in the archive, and a restore of the unchanged player deleted it. After 25 s without a worker, a key with 34 s left was restored with 59.
The error stayed until the key was written again.

**Cause.** Readers subtract differences of `Cut.Age` from TTLs. That was the time for which coordinators had run, which may safely be slow for the retention, and is not the nodes' time. A resync compared no TTLs.

**Fix.** The age follows the nodes' clocks, and a resync stores each key whose TTL differs. The first cut without a common clock, such as the first of 0.6, compares all keys.
[long-copies.md](../../decisions/long-copies.md#ttls) has the options and the cost. Cuts that 0.5 has published keep their TTLs.

**Test.** `TestArchivedTTLIsWhatTheNodesHaveLeft` for six kinds of outage, and `TestArchivedTTLFollowsTheNodesThroughOutages` with processes.
