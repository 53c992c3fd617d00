# One paused node stalled a refused write for 10 s

**Found by** a tester of the fix of late replies, a model, on real processes.

**How it showed.** A former owner's `SET` went to a node that had just been paused. Its hedge was refused at once, and the call got `UNKNOWN` after 10 s. Later replies on its connection waited behind it.

**Cause.** A failure waits for the call's outstanding Writes, whose replies can make it definite. It waited for the request timeout, although the node answered no probe.

**Why not a definite error.** The paused node may have saved the Write with the third voter just before the takeover, and the new owner may have replaced the value since. The two running voters then look as they do if the Write never arrived.

**Fix.** A request that is all that a call waits for counts as lost once its node is suspected and has sent nothing for 1 s. The call ends with `ErrOutcomeUnknown`, after 1.06 s in the same run.
Suspicion alone, after 250 ms, would turn the short stalls of a busy machine into unknown outcomes again.

**Cost.** Beside a pause of 1 to 10 s, such a call has an unknown outcome instead of a late definite one.

**Tests.** `TestHedgedCallStopsWaitingForASilentNode` and `TestHedgedCallWaitsForALiveNodeBesideASilentOne`.
