# A reopened writer had no claim on writes that were in flight

**Found by** the tester of claims and deletes, a model, in the [fix for reopened writers](reopened-writer-forgets-claims.md).

**How it showed.** A client reopened a name while its first writer had puts in flight. The second writer created about 4 of those keys again after their sale.

**Cause.** The claims were copied once the fence was confirmed, but a write sets its claim only when it completes or fails.

**Fix.** Before the copy, each batch or commit that may have been saved sets the claim of a write of unknown outcome.

**Cost.** If such a create was not saved, and another key of its slot is sold later, the key needs `Acquire`.

**Test.** `TestWriterInheritsClaimsOnIncompleteWrites`.
