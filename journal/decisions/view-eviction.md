# A view evicts watches that outgrow its memory

## Problem

A reader cannot refuse another process's writes. A view with a `MaxBytes` of 4 MiB [held 102 MB](../bugs/view/writes-grow-view-past-limit.md), and a runaway prefix would have ended every zone that watched it.
Any bound withholds some write, so the question is which promise yields: reads are always served, they are fresh, or they reflect the client's own writes.

## Options

| option | verdict |
|---|---|
| Stop the whole view for good | Built and undone earlier (`5e97816`). One prefix froze every key, and tombstones, concurrent watches and reconciles triggered it |
| Withhold the records that grow the view, and let `Lag` rise | Rejected on paper. Reads stay served, but the watermark belongs to a range, so one prefix makes all keys stale. The client's own writes must then pass the bound, or be missing from its reads, which loses updates. Its commits wait for a stream that withholds them |
| **Evict the largest watches, and report it** | Built. Every guarantee holds for each key that is still watched. An evicted key gets the answer that already existed for a key that is not watched, which passes neither for absent nor for current |

So "local reads are always served" yields, for the evicted keys alone. Such a program was already one restart from failing, since its watch no longer fitted.

## The objections to the earlier attempt

| objection | answer |
|---|---|
| A program that mirrors `Changes` keeps stale keys with no sign | Such a program needs `View.Lag` to notice an outage too. That is `UnwatchedLag` until the program has released the evicted references |
| Tombstones alone ended a watch | Past `MaxBytes`, a view expires its tombstones at once |
| Concurrent watches of an oversized value | Incomplete watches fail first, and their keys leave before the size is judged |
| A reconcile holds both old and new keys | The threshold is twice `MaxBytes`, the most that two states that fit can take |

An evicted watch keeps its reference count, and an unwatch releases those references first. Two parts of a program that share a prefix can so recover in either order.
The agent keeps its own eviction, which reloads keys on demand. Its limit on unpublished and highly compressed records now applies to every view.

## Cost

A healthy view makes one more comparison for each change of size. An eviction visits every entry on the client's loop (134 to 165 ms for a million keys, on a busy machine), so it goes down to 1.5 times `MaxBytes` to stay rare.
The size is checked once for each batch of the loop, and may pass the threshold by that batch.
