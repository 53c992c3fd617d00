# Commands that take another path overtook each other

**Found by** the tester of the connectors, a model.

| how it showed | cause | fix | test |
|---|---|---|---|
| `SET NX GET` returned the winner, and the next `GET` nil | A conditional call that wrote nothing did not publish the record that it had read | It does, as a write does | `TestViewReflectsTheItemOfARefusedConditionalWrite` |
| 1.5% of changes were in a reply before their `invalidate` | A view stores a value, and then announces it | The tracker keeps the version that it has served, and invalidates a different one | `TestReadOfAnUnannouncedChangeIsInvalidatedFirst` |
| `RKV.CAS` ran before an earlier `RKV.SETASYNC` of its key | Only reads waited for those | `RKV.CAS` and `RKV.SUBSCRIBE` wait too | `TestAsyncWrites` |

**Options.** Announcing a change before the store lets a client read the old value again after its invalidation. A lock around both would cost every view for each record.

**Cost.** A refused conditional write may wait for the stream of a view that has its key. A tracked key takes 16 bytes more, and a tracked read takes the feed's lock once more.

**Not changed.** The nil of `SET NX` on a key of another owner shows no value, and a later `GET` may still lag that owner's write.
