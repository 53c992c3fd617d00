# A value that was corrupt on every replica left the cluster green

**Found by** the operator tester, a model.

**How it showed.** Every node had found one value corrupt. `get` of it and every `export` failed, while `status` said `healthy` and no alert fired.

**Cause.** The only metric counted repairs that had succeeded, and `status` counted corrupt values only in a range that lacked a voter.

**Fix.** A node reports all values that await their repair, to `status` and as `ringkv_corrupt_values`. `RingkvUnrepairedValues` fires after a minute.

**Cost.** `status` is not healthy during a repair, which takes about one pull interval. While a value cannot be repaired, `status --wait` waits.

**Tests.** `TestStatusReportsAValueThatIsCorruptOnEveryReplica`, and a case in `TestAlertsOfOneClusterIgnoreAnother`.
