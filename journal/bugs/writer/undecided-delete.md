# A delete that was sent twice ignored another owner

Found by the tester of the writer's fixes, a model. Commit `544aa63` has both faults too.

**How it showed.** A market took an item by force and deleted it. Its former owner deleted it too, while one node was paused for 1 s.
In a commit, the outcome was unknown and the repetition succeeded, so the item was sold twice. Alone, the delete succeeded with `WasFound`, as did that of an expired key.

**Cause.** A delete of unknown outcome ended the writer's [claim](sold-key-returns.md). And a delete was repeated over any tombstone, with the result that it would have had at first.

**Fix.** Only a saved delete ends the claim. One of unknown outcome leaves it, with the gap as its bound, which the writer's own tombstone does not reach.

| phase 1 finds, after an unanswered delete | the delete |
|---|---|
| Its own tombstone, known by its generation | Succeeds as at first |
| The expiry of the value | Succeeds, and found no value |
| Another absence, with a gap | Has an unknown outcome |
| Another absence, if the value had a timer and later generations exist | Has an unknown outcome |
| Any other absence, which only this delete can have caused | Succeeds as at first |

**Cost.** After a delete of unknown outcome that was saved, a gap in the key's slot makes the next `Put` ask for `Acquire`, unless the writer [gets a proof](own-delete-looks-like-a-sale.md).

**Tests.** `internal/testing/sim/deletes_test.go`. The simulator's seller now also tries to delete sold keys.
