# A slow view with a backlog of commits did not finish its reconcile

**Found by** the tester of histories, a model, after [an earlier fix](slow-view-starves-loads.md).

**How it showed.** 5,000 keys changed at 10 MB/s, mostly by commits, on a link of 5 MB/s. After its source restarted, the view showed no commit for 335 s. The lag was truthful.

**Cause.** A load waits for each page, and a page's groups joined the end of the stream's queue. So every 128 KiB took a whole turn of that queue.

**Fix.** The groups of a load overtake the others, for about half of the bytes. A group that is about to be sent also serves the started request's later keys that it has.
Only the order between slots changes, and each group is still sent whole. In the same run, a committed value was at most 8.7 s old.

**First attempt.** Not charging a page for keys that already wait gained nothing for one large tag: the next page follows the group at once, when none waits.

**Cost.** Commits share a slow link with loads. A large, busy tag is still sent once for each request of 256 keys, so its reconcile took about 65 s for 10 MB on that link.

**Tests.** `TestViewWithABacklogOfCommitsReconciles`, `TestLoadOfALargeTagDoesNotResendItForEachPage`, `TestRepeatedLoadsDoNotStarveEarlierCommits`,
`TestQueuedCommitDoesNotServeALoadBeforeItsBarrier` and `TestQueuedCommitDoesNotCompleteTheListingOfAnEqualPrefix`.
