# A watch of keys under a loaded prefix passed a node's limit, and froze the view

**Found by** the clients' tester, a model, after [an earlier fix](watch-limit-stalls-views.md).

**How it showed.** 200 clients each watched a prefix and 2,000 keys under it, on nodes of 256 MiB. 30 s after a write, 40 views still had the old value while `status` was healthy.
So did 18 of 90 agents, which make such watches when a released prefix expires. The lag was truthful.

**Cause.** Such a key is readable at once, so its watch completed before `WatchLimit` arrived, and was never withdrawn. These keys used up the reserve for failovers, past which a node ends every new stream.

**Fix.** Such a watch waits until the source has answered its subscriptions, on the same stream or a later one. `WatchLimit` precedes that answer, and fails the watch like any other. So does a second watch of the same keys.
In the same run, 127 watches are refused and no view has the old value.

**First attempt.** The refusal of 400,000 keys took 27 to 35 s: each notice of a source that the view had left examined all of them. Those are now skipped: `TestLimitOfAFormerSourceExaminesNoWatch`.

**Rejected on paper.** Subscribing to a key only when its prefix is unwatched: `UnwatchPrefix` cannot fail, so the limit would be passed then.

**Cost.** The watch takes a round trip, follows earlier loads, and fails in an outage. The keys stay readable meanwhile.
So that small watches need not wait, a view may have 64 unanswered keys, by which it can pass the limit: about 800 views would use up the reserve of a node of 256 MiB.

**Tests.** `TestWatchUnderALoadedPrefixFailsAlonePastTheLimitOfANode`, `TestClientsDoNotPassTheLimitOfANodeUnderLoadedPrefixes` and `TestFewKeysUnderALoadedPrefixAreWatchedInAnOutage`.
