# `status` gave wrong reasons for a rack that is not replaced

**Found by** the membership tester, a model, on real processes.

**How it showed.** With one rack of three down, `status` gave three reasons, none of which applied, and advised adding a node, which helps only in a third rack. A `leave` of a running node waited without a reason.

**Cause.** The message was older than the [rule that keeps three racks](two-voters-in-one-rack.md).

**Fix.** `status` asks the placement's own rule, and names the three remedies. It also counts the ranges that have two voters in one rack against their target. A waiting `leave` names the stopped node that it needs.

That `leave`, and a `maintenance start`, now finish by an [exchange](spare-keeps-vote-during-rack-outage.md).

**Cost.** None.

**Tests.** `TestStatusAndLeaveExplainRackOutage`, `TestStatusCountsRangesWithTwoVotersInOneRack`.
