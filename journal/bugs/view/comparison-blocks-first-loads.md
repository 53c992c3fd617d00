# A change of source blocked uncached reads for seconds

Version 0.5 closed the open part by [whole slots](../../decisions/unbounded-groups.md). The rest of this page describes 0.4.

**Found by** the clients' tester, a model. It was a regression from the [fix for large loads](load-stalls-loaded-keys.md).

**How it showed.** An agent had cached 500,000 absent keys, and one of three nodes paused for 1 s. A `GET` of a new key took over 4 s, or failed with `UNAVAILABLE`.

**Cause.** A first load that was open at the move waited for the whole reconcile. That compares every key if the new source's history does not reach the view's cursor.
Here it did not, because the cluster had never saved a write. A restart or 65,536 changes have the same effect.

**Fix.** The open first loads precede a comparison, if they are at most one for each 64 keys of the partition. A larger load still follows it, and every load follows a list of changes, which is short.

| longest `GET` on a loaded machine | `544aa63` | before | after |
|---|---|---|---|
| `GOMAXPROCS=3`; 1, 1 and 3 runs | 1.0 s | 2.8 s | 0.8 to 1.9 s |
| `GOMAXPROCS=1`; 2, 3 and 3 runs | 2.4 to 3.1 s | `UNAVAILABLE` after 5 s in each | 2.7 to 4.0 s |

**Cost.** The lag of loaded keys includes those loads, which matters only if their values are large.

**What stays,** as in `544aa63`. Every load waits until the keys are subscribed again. And a record of a key with a tag may follow a commit
whose other keys the view has yet to compare, so it is published only after the comparison. Comparing its slot first would shorten that only in a view without prefixes: a commit may have created a key under one, and no request lists a prefix in one slot. It was not built.

**Tests.** `TestOnlySmallFirstLoadPrecedesComparison`, and `TestFirstLoadOfATaggedKeyPrecedesComparison` for the known issue.
