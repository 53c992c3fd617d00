# Large views kept moving between their sources

**Found by** the tester of limits, a model, on 0.5. A developer, a model, had seen it after outages on starved CPUs.

**How it showed.** Three nodes on one CPU were paused for 7 s under 400 views of 5,000 keys. Over a minute later the views moved 170 times a second, and most had been stale since the pause.

**Cause.** During the pause, each view sent all its keys to two or three silent nodes. Afterwards its stream waited behind the others' subscriptions. `checkBarrier` charged the new source with the view's whole lag,
and with a stale update that nothing cleared before the stream's first request. A probe does not wait in that queue, so every other voter seemed faster, and the view went to the end of its queue. That path had no backoff.

**Wrong guess.** The late heartbeats, which the report had named, started the moves but did not sustain them.

**Fix.** [The decision](../../decisions/view-moves.md#between-nodes) has the rules: a source is late only since it was chosen, futile moves back off, a large range needs a fast answer of the next voter, and optional moves need an idle one.

**Cost.** A range of over 256 keys sends a probe for each late heartbeat. It waits for a few round trips of the next voter, which matters only if that is slow or distant, and for 200 ms if it is silent too.
It returns to a preferred node later: after 4 s with 5,000 keys.

**Tests.** `TestLargeViewsBecomeCurrentAfterAPauseOfAllNodes`, `TestLargeViewsBecomeCurrentAfterAllHaveLostTheirStreams`. `TestLargeViewsLeaveASilentSourceSoonAfterAPauseOfAllNodes` guards the failover.
