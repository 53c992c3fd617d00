# A `leave` made nodes necessary that were safe to stop

**Found by** the tester of the operator's tools, a model, on real processes.

**How it showed.** Two controller replicas were in maintenance and still ran. Other nodes got `leave`. Once the two stopped, the controller had no leader.

**Cause.** The removal of a replica needed a live majority, in which a running replica in maintenance counted.

**Fix.** It no longer counts, and is removed before a replica that stays available.

**Cost.** A `leave` can wait until the maintenance ends, as it did once those nodes had stopped.

**Tests.** `TestDecideMembership`. A first test on a simulated cluster of six passed without the fix in all ten seeds, and was dropped.
