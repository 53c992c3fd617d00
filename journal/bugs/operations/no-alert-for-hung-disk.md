# No alert fired for a node with a hung disk

**Found by** the operator's tester, a model.

**How it showed.** `status` called the node down, and it was replaced after 5 minutes, before any rule had fired.

**Cause.** `RingkvNodeDown` tests only `up`, and such a node answers scrapes.

**Fix.** `RingkvNodeCountsAsDown` follows the cluster's own verdict, `ringkv_cluster_down_nodes`. It also covers a node that is cut off from its neighbors.

**Cost.** A stopped node raises both alerts.

**Test.** `TestHTTPEndpoints` requires the rule and its metric. It does not evaluate the rule.
