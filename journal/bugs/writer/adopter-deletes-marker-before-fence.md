# A `Batch.Send` was applied twice after an adoption

**Found by** the tester of leads, a model, from a reading by the fourth tester of the core. 0.5 has it too.

**How it showed.** Paused zones each had an undelivered payment. Two voters of the payee's range were cut off from the other nodes and from the adopters for 2 minutes. The adopters reached them first, and the zones then resumed. 5 to 8 of 20 payments were applied twice.

**Cause.** Only the marker keeps an earlier owner of an entry from forwarding it again, until the marker's range has that owner's fence. The listing of the outbox sends the fence, but the adopter resumed the entries of an incomplete listing,
and deleted each marker at once. A fence otherwise reaches a range from the controller, which those voters could not hear.

**Fix.** A transfer that a listing has found deletes its marker only once no listing is incomplete. The script then applies each payment once.

**Cost.** The message is delivered as soon as before. While a range is down, those markers stay, at most one for each adopted entry.

**A regression,** found by the tester of this fix, a model: the waiting transfers kept their bodies reserved, so an adopter of 27 MB got `OVERLOADED` for healthy ranges. They now release them.

**Test.** `TestAdopterKeepsAMarkerUntilItsRangeIsFenced`, which fails without the fix. The random simulations have adoptions and partitions, and had not found it.
