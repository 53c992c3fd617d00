# A slow view with over 65,536 waiting keys never got a commit

Version 0.5 closed the open part by [whole slots](../../decisions/unbounded-groups.md). The rest of this page describes 0.4.

**Found by** the views' developer, a model, after [an earlier fix](slow-view-starves-loads.md).

**How it showed.** With 300,000 hot keys on a link of 30 Mbit/s, a committed key was 129 s old after 130 s. The lag was truthful.

**Cause.** A stream whose queue is full ends, and the view reconciles on a new one. That one overflowed before it had reconciled, and only then does a view publish commits or load new watches.

**Fix.** After an overflow, the view sends `SurviveOverflow` on its next stream. The node then drops the plain changes that do not fit, and keeps the stream's watermark before the first of them.
So a dropped change is like one that waits. The view replaces such a stream once the reconcile and the deferred loads are complete. In the same run the commit is at most 36 s old, and the lag about 70 s.

**Cost.** Commits arrive once for each reconcile, which may load every key. A hot plain key was up to 10 s old in that run, and up to 4 s before. Both the node and the client need format version 4.

**Open.** A stream still ends if over 65,792 keys *of commits* wait. Dropping those would let a later load show part of a commit.

| option, none built | obstacle |
|---|---|
| Mark the changed slots in a bitmap, and send each whole | A node hides a tombstone from readers after 10 s, so it cannot name every key that a commit has deleted. The view would have to take an omitted key as absent, which needs a new message. A second look found two more: a view can list a slot only by scanning its whole shard, and a relay cannot list one at all |
| Use the node's budget of unsent changes instead of the limit for each stream | A few lines, and 2 million keys for one slow view. It only moves the limit |
| Reconcile a part of the range at a time, and halve it after each overflow | Complete, but a partition's stream, watermark and listings all assume one span |

**Tests.** `TestSlowViewGetsCommitsPastTheBacklogLimit`, `TestOverflowingViewHasABoundedAndTruthfulLag`, `TestOverflowingViewCompletesLargeWatches` and `TestListingCoversAKeyWhoseDeleteWasDropped`.
`TestSlowViewGetsCommitsPastTheLimitOfCommittedKeys` is expected to fail.
