# One agent connection read an older version after a newer one

**Found by** the connectors' tester and the history tester, both models.

**How it showed.** `TTL` answered -2, and the next `GET` returned the deleted value. Near `--max-bytes`, `RKV.MGET` returned version 1.8 and the next one 1.7. It took no fault, only commits with a large value.

**Cause.** The agent mixes two readers, the view and plain reads, and each is monotonic only by itself. A plain read updates the view, except with a record that may follow a commit, since the view must not show a part of one.

**Fix.** `View.OrderPlainReads` makes every plain read of the agent's client wait until the view has its records, or a watermark from after its reply. It is in the reader, so `TTL`, `SCAN` and evicted keys share it.
A scan omits purged keys, so it also waits for a view that is far behind its replica. The other direction already held: a plain read asks for a barrier unless it goes to the view's source.

A reply from the cluster can also show a commit whose other keys a client has cached. If the view does not hold the key, the agent now first invalidates the connection's tracked keys with that tag.

**Rejected.** Waiting for the next watermark after every fetch: an `MGET` takes one fetch for every 32 keys. The same wait in the Go client: its `Get` would fail with a stalled view, and its callers choose their reader.

**Wrong at first.** `noWatermark` is the largest integer, so a view that was still loading counted as caught up.

**Cost.** Such a read waits for the view's stream, normally for less than one barrier, and fails with `UNAVAILABLE` if the view is stalled.

**Tests.** `TestPlainReadWaitsForTheOrderedView`, `TestReadsOfOneConnection/GET_after_TTL`.
