# A resync caused the next one

**Found by** the tester of the cuts' fixes, a model.

**How it showed.** On nodes of 256 MiB under 10,000 writes/s, one resync of everything followed another.

**Cause.** A node gave the changed keys the memory of a copy only while the last cut was incomplete. So a copy's first round had the ordinary limit, which lasts 2 s of that load.
The limit also fell back at the first claim after a copy, when the node still held the changes of its last round. The tester suspected the first, and a log showed a resync that began as soon as a copy in steps had ended.

**Fix.** A node also uses the larger limit in a round for which it cannot list a range's changes, and keeps it until its changed keys take at most half of the ordinary one.

**Cost.** The changed keys may take a copy's memory for some rounds more, and for one round on a node that has restarted or gained a range.

**Test.** `TestChangesMayPassTheOrdinaryLimitUntilThoseOfAResyncArePublished` fails with the old rule. After a worker's pause of 5 s, real processes made two resyncs in both runs before the fix, and one in one run after it.

A promotion before the first complete cut was refused for "only a part of cut 0". It now says that the standby has no cut yet: `TestPromotionBeforeTheFirstCutNamesItsCause`.
