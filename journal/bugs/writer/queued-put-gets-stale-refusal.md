# A queued put got the refusal of an earlier one

**Found by** the tester of histories, a model.

**How it showed.** The refusal of a put was delayed. The key's owner deleted it, and a second put was then issued. That one failed with `ErrNotOwner` too, although the key was absent during its whole call.

**Cause.** A refusal failed all puts and deletes that would have formed the batch, also those that were submitted after phase 1 had read the key.

**Fix.** It fails only those that precede its round. The others run phase 1 again. Acquisitions, releases and commits never share a round.

**Cost.** One more round trip for a burst of refused puts.

**Test.** `TestRefusalFailsNoPutThatWasSubmittedAfterItsRead`.
