# Adopted keys returned to their old name

**Found by** the project, which had recorded it as a limit. The tester of known answers, a model, showed it on real processes.

**How it showed.** An `Adopt` ended early, and 2,400 adoptions of long names followed. The adopter's restart got 4 of 4,900 keys, and the old name the rest.

**Cause.** The controller's table of adoptions dropped its oldest entries at 1 MiB, whether or not a record still depended on them.

**Fix.** No entry is dropped without a proof. From half of the limit on, the leader sends a page of the table to every voter. Each stores the page's fences, and then looks for saved and pending records of those epochs.
The leader removes the entries that no voter needs, if the ring has not changed meanwhile. A record's origin had it before its own fence and keeps it until a later one is saved, so no record escapes all searches.
A full table delays `Adopt`, and `status` warns at 75%.

My first version also removed an empty adoption that had just been decided, and the winner's repeated request then got `ErrFenced`. The test failed that way on a loaded machine. The adopted name now keeps the winner's epoch, and the newest quarter of the table stays.

Letting the adopter report its completion was simpler, but a create that is pending at one voter can surface after that.

**Cost.** While the table is over half full, each voter visits the keys of up to 512 names a second, in pages. An adoption waits if about 10,000 earlier ones still have unacquired keys. The old eviction applies until the controller has format 4.

**Tests.** `TestUnacquiredKeysOutlastLaterAdoptions`, `TestFullTableOfAdoptionsDropsNoEntry`, `TestRemovalKeepsTheAdoptionThatDecidedAHeldOne`.
