# The first watch of a range was refused early

**Found by** a developer, a model, in the model cluster. It was not staged on real processes.

**How it showed.** A new view watches 2,000 keys at an empty node that takes 3,000, and gets `ErrViewFull`.

**Cause.** A new stream sends its keys in `SubscribeKeys`, and again in `WatchKeys`. The node counts the keys of each request that it has not applied yet, so these count twice. The error is up to 16,384 keys.

**Fix.** The view names each key in one subscribing request. It loads a key that it has sent in `SubscribeKeys` with `LoadKeys`, and omits from `SubscribeKeys` a key whose `WatchKeys` is queued.
The order of a reconcile is unchanged, and the node does less work. A client of 0.4 still counts twice, and so do the prefixes of a first watch.

**Rejected on paper.** The node could look up the keys of each request on arrival, which costs every watch, or refuse only after it has applied them, which lets a burst pass the limit.

**Test.** `TestFirstWatchOfARangeMayUseTheWholeLimit`.
