# The first watch of a range is refused early (open)

**Found by** a developer, a model, in the model cluster. It was not staged on real processes.

**How it shows.** A new view watches 2,000 keys at an empty node that takes 3,000, and gets `ErrViewFull`.

**Cause.** A new stream sends its keys in `SubscribeKeys`, and again in `WatchKeys`. The node counts the keys of each request that it has not applied yet, so these count twice. The error is up to 16,384 keys.

**No fix was built.** The node would have to look up the keys of each request on arrival, or refuse only after it has applied them, which lets a burst pass the limit.
The view could omit `SubscribeKeys` for keys that it has yet to load, but that changes the order of every reconcile.

**Test.** `TestFirstWatchOfARangeMayUseTheWholeLimit` is expected to fail.
