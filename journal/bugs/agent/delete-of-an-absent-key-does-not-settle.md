# `DEL` of an absent unowned key settled nothing

**Found by** the tester of the writer's fixes, a model, on real processes. 0.5 has it too.

**How it showed.** A creation ended as unknown in a partition, and a `DEL` of its key succeeded. After the heal, the key had the value.

**Cause.** The agent decided to write nothing for an absent key. The earlier fix of conditional deletes saves a tombstone only for a call that decides to delete.

**Fix.** `DEL`, `UNLINK`, `GETDEL` and an `EXPIRE` that deletes share one decision, which always deletes. An absent owned key still gets no write. `DELIFEQ` of an absent key is an unmet condition, and writes nothing.

**Cost.** Such a command on an absent unowned key takes one write, and leaves a tombstone until its purge.

**Tests.** `TestDeleteOfAnAbsentUnownedKeySavesATombstone`, and `TestDeleteOfAnAbsentUnownedKeyFailsUnlessItsTombstoneIsSaved` for a reply that precedes the save.
