# A key appeared after its conditional delete

**Found by** the writer tester, a model, on real processes with a partition of 1 s.

**How it showed.** A creation ended as unknown, with its record pending at the isolated voter. Another client deleted the absent key with success. After the heal, 6 of 10 such keys had the value.

**Cause.** The delete of an absent key counted as no write, and ended after phase 1. A promise does not supersede a pending record: the isolated voter recovered it in a later generation.

**Fix.** Every call that succeeds writes, so this one saves a tombstone. The agent's `DEL` of an unowned key takes the same path.

**Cost.** Such a delete takes phase 2, and returns the tombstone's version.

**Test.** `TestConditionalDeleteOfAnAbsentKeySupersedesAPendingCreate`.
