# One watch past a node's limit stalled every loaded key

**Found by** the views' and the guards' testers, both models.

**How it showed.** At 105,000 keys on nodes of 256 MiB, an agent stopped getting updates for good while `status` was healthy. A Go `Watch` took 10 s to fail, and loaded keys waited with it.

**Cause.** The node ended the whole stream. The view opened the next one with all of its keys, the refused ones too.

**Fix.** New watches may use half of a node's subscriptions, so that it can take over those of a failed node. Past that it sends `WatchLimit`. The client fails its incomplete watches of that source
with `ErrViewFull` and unsubscribes them, and refuses new ones itself until the node reports room. The agent reads such keys from the cluster, and evicts as many.

**Rejected.** Having the node skip the request: a key under a loaded prefix is readable before its request is answered, so it would have had no subscription once the prefix was unwatched.
With a notice, the node and the view always agree on what is subscribed.

**Cost.** A node takes 47% of the watched keys that it took before. One more message kind. With a node of `544aa63` the old behavior remains.

**Test.** `TestWatchPastTheLimitOfANodeFailsAlone`.

**Regression.** The agent's tester, a model, found that a failover took a node past the limit for prefixes too, so that `RKV.WATCH` stayed refused in a healthy cluster.
Prefixes now keep their sixteenth whatever the number of keys: `TestNodeThatHasTakenOverManyKeysStillTakesPrefixes`. A view does not leave a full source for an emptier one, since two full nodes would pass it back and forth.
