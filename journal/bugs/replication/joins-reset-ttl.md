# Joins restarted whole TTLs

**Found by** the tester of client histories, a model.

**How it showed.** Three nodes with 600,000 keys grew to nine. A third of the keys then outlived their deadline by their age at the move, while `status` was healthy.
With three joins and three leaves it was 54%. `544aa63` has the bug too.

**Cause.** A copied record starts a new deadline. A pass over the source's timers corrects that afterwards, but it began again in each range epoch, and nothing waited for it.
Three quick swaps removed every replica that knew the deadline.

**Fix.** A range reports that it has caught up only once a pass of each source has ended, durably. The controller's existing rules then keep this invariant:
a learner has its source's deadlines before it is `Joining`, and the two voters that stay have the earliest deadline of all three before a planned move begins.

| how a deadline becomes late | what corrects it |
|---|---|
| A learner's copy, for a join, a leave, a replaced disk or a node that returns | The pass before it may vote |
| A voter's restart or resync | The pass before the range is healthy, or any voter is moved |
| A voter or learner that lags within one epoch, and then pulls or saves the record | New: the passes repeat once a lag of over 1 s has ended. A running pass ends first, so stalls cannot starve it |
| An acquisition, a release, a recovery's rewrite, or the repair of a value | Nothing is needed: the record keeps its expiry ID, and so its deadline |

An epoch with `Joining` or `Previous` waits for no pass, so the removal of a failed voter is as fast as before. Nor does a full voter.
A reply that was in flight when a resync began could also make the new pass skip its first pages. Each pass now has its own state.

**Not built.** The remaining TTL in each copied record. It does nothing for a source of `544aa63`, or for the keys that a restarted node already holds, so the wait would still be needed.
The wait needs no new message, and works with a controller of `544aa63`. A *learner* of that release still does not wait.

**Cost.** A handoff, and a healthy status after any new epoch, wait for a pass: 8,192 of the source's timers in each round trip, and under client writes 1,024 in each tick of 5 ms.
A range without a quorum [does not wait](timer-pass-prolongs-outage.md). Nodes without timers wait for nothing.
Until its pass has ended, a restarted voter [gives no TTL](restarted-voter-serves-long-ttl.md).

**Tests.** `TestDeadlinesSurviveJoinsThatReplaceEveryVoter`, and one for each rule in `internal/replica/deadlines_test.go`.
On real processes, 0 of 2,100 sampled keys were late after six joins, also to three nodes of `544aa63`, and after three joins and three leaves.
