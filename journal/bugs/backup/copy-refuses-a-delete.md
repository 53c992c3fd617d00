# `delete --prefix` failed under load with "its owner is", although that had stopped

**Found by** a model that reran the operator tester's delete of 250,000 keys on a loaded machine. One of two runs failed.

**Cause.** The delete of another name's key replaces only the version that was read before the check of its owner. A recovery copies an owned value under a new version, which then looks like a write of the owner.
If the copy overtakes the delete's write, the error is `ErrReplaced`, with the same words.
This is from reading, and from a test that changes the version. The failure did not recur on real processes, also with pauses of the nodes and of the command.

**Fix.** The refused keys are read again, their owners are checked again, and the deletes are repeated, up to five times in all. Each attempt has the guarantee of the first. A key with another owner or value fails the command, as before.
Accepting any version with counter 1 was rejected: a returned owner's first write in a generation can have that too.

**Cost.** A page with such a key waits for one more current read and check.

**Test.** `TestDeleteIsRepeatedOnlyAfterACopyOfTheCheckedValue`.

**A regression,** found by the tester of this fix, a model. The repetition compared only keys with an owner. After a lost reply it so deleted a value without one that had followed its saved attempt (11 of 12 rounds).
It now fails for such a value, and omits a key that is absent. `TestRepeatedDeleteSparesAValueWithoutAnOwner` covers that check, and only the tester's script its use.
