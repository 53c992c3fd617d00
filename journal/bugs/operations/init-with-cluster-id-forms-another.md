# `init --cluster-id` formed a cluster with another ID

**Found by** the tester of the operator's tools, a model, on real processes.

**How it showed.** On unmounted volumes it formed an empty cluster, which acknowledged writes. The command failed only at its timeout.

**Cause.** An empty node passes the identity check, and `InitCluster` drew a random ID.

**Fix.** With the flag, `init` only waits for the nodes to be that cluster. A first version refused at once, which would have failed a script that repeats `init` while the members start.

**Cost.** None.

**Test.** `TestInitFormsNoClusterForAPinnedClient`.
