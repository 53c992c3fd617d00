# A total outage fired no alert

**Found by** the tester of the operator's tools, a model, on real processes.

**How it showed.** All nodes waited for `--moved-from`. Every request failed, and no rule of `deploy/alerts.yaml` was true.

**Cause.** The HTTP port that a waiting node had gained served `/metrics` with only the process's metrics. And every critical rule needed a started node to report it, so a cluster with all nodes stopped raised only warnings.

**Fix.** `/metrics` of a waiting node fails with the cause of the wait. `RingkvNoNodeReady` is critical, and also covers nodes that are all stopped or on empty directories.

**Cost.** None.

**Tests.** `TestCommandsAndProbesNameANodeThatWaitsOnANewAddress`. The rule was checked once with `promtool test rules`; CI checks only its metric's name.
