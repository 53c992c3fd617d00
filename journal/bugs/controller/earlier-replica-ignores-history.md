# A replica of `36fdf8d` restarted the controller without the writer history (partly open)

**Found by** the tester of writer names, a model, on real processes.

**How it showed.** During an upgrade, the only surviving replica ran `36fdf8d` and had missed a retirement, which an upgraded survivor had in its [history](../recovery/recover-loses-ends-of-names.md). After `recover` the name could be opened.

**Cause.** The node with the newest replica restarts the controller, and an earlier release reads no history.

**Fix.** An upgraded node refuses to delegate to a replica of an earlier release if a history has later changes. The error names the node to upgrade.

**Cost.** That node must be restarted before the recovery.

**Test.** `TestRecoveryIsRefusedIfAnEarlierReleaseWouldIgnoreTheHistory`.

**Open.** Nothing refuses if the command itself reaches a node of the earlier release, or if no replica is left and such a node restarts the controller.
A check in the command was rejected on paper: the positions are only in `InspectReply`, which needs a node's credential, and an operator's may be another.
`TestRecoveryByAnEarlierReleaseKeepsARetirementFromTheHistory` is the expected failure.
