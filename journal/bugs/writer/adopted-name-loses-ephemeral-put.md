# A zone that restarted after its adoption could not write its ephemeral key

**Found by** the tester of histories, a model.

**How it showed.** Until the old value expired, the put failed with `ErrNotOwner` and named the adopter, in 5 of 5 rounds. An ephemeral key is never adopted.

**Cause.** The writer applied the adoption to every record of the old epoch.

**Fix.** A name's own ephemeral records stay its own, as after any restart. If the adopter writes the key too, phase 1 orders the two, as it would after the expiry.

**Cost.** None.

**Test.** `TestAdoptedNameReplacesTheEphemeralValueOfItsPredecessor`.
