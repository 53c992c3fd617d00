# A close is reported as a lapse beside nodes of `64074c6` (open)

**Found by** the project. The tester of known answers, a model, showed it on real processes.

**How it shows.** While a cluster of `64074c6` is upgraded, a leased writer that closes is `WriterLeaseLapsed`, and the takeover recipe adopts it. No write is lost. An upgrade from `544aa63` is not affected.

**Cause.** That release's log entries, snapshots and events have no reason for an end.

| option, none built | defect |
|---|---|
| Report an end without a reason as closed, or as a new state | No zone that crashes during the upgrade is adopted |
| A field that only new replicas keep | An old leader cannot report it, and an old snapshot drops it |
| Close by opening and ending an epoch without a lease | `IfEpoch` of the closed writer fails, so an agent restarts fenced. An old leader still reports no reason |

While an old node leads, a close and a lapse give identical events, so no client can tell them apart.

**Tools.** Since [tools have a lease](../operations/killed-tool-keeps-names-alive.md), their close is also a lapse under a leader of `544aa63` in such a cluster: 10 of 12 names on real processes, and none before.
That leader keeps the lease, and the node that forwards the open need not be the old one, so the client cannot tell. Under a leader of `64074c6`, all 12 were lapsed both before and after.

**Test.** `TestCloseIsNoLapseBesideReplicasOfFormatVersion2`, expected to fail.
