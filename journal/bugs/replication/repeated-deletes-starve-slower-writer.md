# Repeated deletes or releases starved a slower writer

**Found by** the fixer of the other starved acquisitions, a model, in a search for the same mistake with the simulator. It was then shown on real processes.

**How it showed.** One writer deleted an absent key every 20 ms. Another's `Acquire(Force())`, over an 80 ms round trip, failed after 10 s with "no quorum".
The simulator shows the same for a put, and for loops that put and delete, or acquire and release.

**Cause.** Each write of an unowned key runs phase 1, which preempted the slower writer before its phase 2. The fast one was rarely preempted, so it never backed off.

**Fix.** After two preemptions by rivals, a writer sets `HasPriority` in its `Prepare`. While the key has no owner, the origin then refuses each phase 1 without that flag,
until a later record arrives or 1 s has passed. Writers with priority compete by their backoff, so two commits cannot block each other's members. A refused promise is always safe.
A reservation at the origin alone failed if the rival used another one, so the writer also sends the other voters a read with that flag (`TestRivalAtAnotherOriginDoesNotStarveASlowerWriter`).

**Result.** The acquisition takes at most 1.3 s, in 32 calls on real processes.

**Cost.** A writer that stops after such a phase 1 delays others by 1 s. An origin reserves at most 4,096 keys.

**Later fix.** A writer that could not reach the rival's origin still starved. The promise now carries the priority to the other voters (`TestRepeatedDeletesDoNotStarveAWriterThatCannotReachTheirOrigin`).

**Tests.** `TestRepeatedDeletesDoNotStarveASlowerWriter`, `TestAbandonedReservationExpires` and `TestReservationEndsWithAnOwnerALaterRecordOrItsDuration`.
