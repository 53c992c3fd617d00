# The alert on failed writes counted the wrong calls

**Found by** the model that fixed the operator's tools, on real processes with Prometheus.

**How it showed.** `RingkvWritesFail` was raised for a healthy agent whose `SET NX` found its key, and not for an agent without a quorum whose writes of unowned keys all failed.

**Cause.** The counter took every error of a writer's operation. A conditional write that timed out stopped its proposal without a result, and so was never counted.

**Fix.** An unmet condition is no failure, and each conditional call that fails without a decision about its key is one.

**Tests.** `TestUnmetConditionIsNoFailedWrite` and `TestUnsentConditionalWriteEndsAtTheTimeoutDespiteALaterDeadline`.
