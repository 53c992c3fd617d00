# No alert fired for a forgotten resume, or for one node that is not ready

**Found by** the operator's tester, a model.

**How it showed.** A recovered cluster served no client, and a firewall dropped new connections to a node. Neither had a pending alert after 2 minutes.

**Cause.** No metric showed the hold, and no rule read `ringkv_ready` of a single node.

**Fix.** The metric `ringkv_cluster_awaits_resume`, and the rules `RingkvClusterAwaitsResume` and `RingkvNodeNotReady`. The second spares a node that is copying ranges.

**Cost.** A node that runs in maintenance for 10 minutes raises the second.

**Test.** Two cases of `TestAlertsOfOneClusterIgnoreAnother`.
