# A restart beside a removed, silent node stopped a cluster of 3

**Found by** the developer of [exclusions](refused-connection.md), a model, who took it for the behavior of `544aa63`. The reviewer, also a model, showed on real processes that it was a regression.

**How it showed.** C's packets were dropped, and it was removed from its ranges. A was killed, and started 10 s later on its intact disk. No write was saved in 30 s.

**Cause.** A silent replica was excluded only after `--replace-after`. The tests only killed the process, whose address then refuses connections.

**Fix.** The leader also proposes the exclusion once the node is down and votes in no range. That changes when an exclusion starts, and not what it proves.

**Cost.** A node that was only cut off now [needs both others](excluded-replica-cannot-return.md) to return. If a second one fails first, the controller waits for that one or `recover`.

**Test.** `TestReplicaOfThreeRestartsBesideARemovedSilentNode`.
