# One watch froze a slow view of large tags

**Found by** the tester of views, a model, on real processes.

**How it showed.** A view of 4 tags of 2.5 MB, at 40 Mbit/s for each connection, had a steady lag of 4 s. After a `Watch` of another key, lag reached 24 s, and the `Watch` and the
client's own `Commit` timed out. No node failed. The `Commit` times out at `544aa63` too.

**Cause,** from a trace of that run:

1. A tag is one message, which takes 0.5 s to arrive. `checkHeartbeat` took that for silence. The range moved 65 times in 40 s.
2. That was usually harmless: the outgoing stream stays open, and `returnToSource` resumes it. But `queueWatch` closes it, so the view must finish the reconcile at the new source.
3. Each page of a listing, and each request for 256 keys, waited for the groups of its keys before the next began. So the reconcile sent every busy tag once for each page.

**Fix.** After an update of groups has exhausted a client's credit, its loads advance before the next turn of groups, past the groups that they wait for and into later requests.
One turn then serves all their keys that are queued anyway. They may add as many bytes as the last update had, and at most a quarter of what that leaves of `maxGroupBytes`.
In a range that has lately had a backlog, arriving bytes also count as a heartbeat, for up to 4 s.

The format is unchanged. `StartedRequest` can now pass a request that is incomplete, but only grouped records follow for that request.
A view of any release keeps those staged while it doubts one, and does not advance its watermark meanwhile.

| real processes, 40 Mbit/s, a `Watch` every 3 s for 60 s, one run each | highest lag | failed watches |
|---|---|---|
| 4 tags of 2.5 MB, before | 59 s, growing | 4 |
| after | 7.2 s | 0 |
| 1 tag of 10 MB, before | 32 s | 3 |
| after | 9.8 s | 0 |

**Rejected on paper.** Having the view skip the keys that it has staged: it sends its requests before the first large group arrives.

**Cost.** A view with a backlog leaves a dead source up to 400 ms later. It still tries the other voters every 30 s, and a `Watch` during such a move raises its lag for about six transfers of its busy tags.

**Tests.** `TestWatchDuringAFalseAlarmDoesNotFreezeALargeTag`, `TestReconcileDoesNotResendALargeTagForEachPage`, `TestTagPastTheSizeLimitLoadsBesideABusyOne` and `TestSlowViewLeavesItsSourceOnlyOnceNoBytesArrive`.
