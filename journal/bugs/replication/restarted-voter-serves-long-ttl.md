# A restarted voter gave TTLs that included its downtime

**Found by** the developer of [the fix for joins](joins-reset-ttl.md), a model.

**How it showed.** On real processes with 200,000 keys, two voters were down for 10 s. After their restart, 157 of 2,010 `PTTL` replies were too long, by up to 11 s.

**Cause.** A voter served reads and exports after its first barrier, before it had adopted its neighbors' deadlines. A voter that had lagged did the same for the keys that it got late.

**Fix.** Each range keeps a `DeadlineStatus`, across its epochs. While a deadline may be late, the voter refuses a read of a key with a TTL, unless that has the flag `IgnoresTTL`, and does not count for a cut.

| after | deadlines may be late until |
|---|---|
| A start | A pass of every source has ended, since any one of them may have been down too. `/ready` waits for that too |
| A lag of over 1 s, if a TTL has begun since | A later pass of one source has ended |

A pass now also runs on a full voter, whose reserve has room for deadlines. Otherwise a full cluster could not be exported after a restart.

**Rejected on paper.** A wait of all reads: after a full stop, `Get` and views would wait for a pass too.

**Cost.** `GetTTL` waits while no voter is current, and an export while fewer than two are, as after a full stop. Either fails at its timeout. Under client writes, a pass takes 1,024 timers in each 5 ms.

**Earlier clients.** The first fix refused only reads with a flag, which clients of `544aa63` and `36fdf8d` do not send. An agent of `544aa63` still got 947 of 10,940 `PTTL` replies too long, by up to 11.6 s.
Their `Get` and `GetTTL` are the same request, so the flag now marks the reads that need no TTL. The same run has 0 of 9,140.
The cost is that their `Get` of a key with a TTL waits as `GetTTL` does. With no current voter in reach, a call took up to 1.9 s for 200,000 TTLs, and some failed after 5 s for 600,000 on an overloaded machine. Their views and scans do not wait.

**Tests.** `TestRestartedVoterServesNoTTLThatIncludesItsDowntime`, `TestNoReadOrCutHasATTLThatIncludesDowntime`, and one for each rule in `internal/replica/deadlines_test.go`. On real processes, 0 of 1,800 replies were too long, and none failed.
