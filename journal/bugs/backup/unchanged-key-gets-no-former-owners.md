# A restore added no former owners to a key that was otherwise unchanged

**Found by** the tester of forced acquisitions, a model.

**How it showed.** The destination had an older state of a key, with the same value and owner. The key had since gone to another zone and back. After the restore and a delete, that zone's plain put created it again.

**Cause.** A restore skips the keys that equal their entries, and did not compare lineages.

**Fix.** It also writes a key that lacks a former owner of its entry, or was released by another name. Further former owners in the destination cause no write, since a restore removes none.

**Test.** `TestRestoreAddsFormerOwnersToKeysThatAreOtherwiseUnchanged`.
