# A promotion counted the primary's outage against TTLs (open with `--skip-archive`)

**Found by** a reading of the journal, a model's. Release 0.5 has it too.

**How it showed.** A standby was promoted a second after its last cut, and a key had a second less than that cut gave it. The primary's TTLs stand still while its nodes are down, so a longer outage deleted keys that the cut had.
A key that a follower had applied late was too long by that delay instead.

**Cause.** A standby's deadlines run in real time from each save. Only a resync of the primary corrected them, and a lost region makes none.

**Fix.** After its last cut, the stream of a promotion gives that cut's keys with a TTL once more. They change no value and no progress, so an interrupted promotion leaves the standby at its cut.
A cut that the archive can no longer give whole causes a warning, and stops no promotion.

**Two bugs of that fix.**

- The tester of TTLs, a model, found that the step was logged once the follower had received the last page, before it had saved that. `--skip-archive`, which the line offers, then lost those cuts, or was refused. The stream now waits until the follower asks for a further page: `TestTTLStepIsLoggedOnlyAfterTheLastCutIsSaved`. The tester's script waited for the line during a partition, so its adapted copy ends the partition after 15 s.
- The step opened its cut by number. After a rollback of the bucket, with an unfinished resync behind that number, no batch showed the other history, and its values replaced the standby's. A model's review suspected it, and `TestPromotionTakesNoKeysFromAnotherHistory` confirmed it. The cut must now have the cursor's ID, or `promote` fails and offers `--skip-archive`.

**Not built.** The standby's uptime could follow the archive's age, or go back at the promotion, which would cost nothing for each key. But voters adopt each other's earlier deadlines, so one that has moved its clock would take back the deadlines of one that has not.
An extension in the ring avoids that, and needs a mark in each record that a follower has written, which those of 0.5 lack.

**Cost.** `promote` reads all headers of its cut, and the pages of values that have a key with a TTL, and writes those keys. With a million keys of 100 bytes in a directory it took 0.5 s with no TTL, 2.7 s with a tenth, and 30 s with all; one run each, on 8 CPUs.
That grows with the keys: at 200 million it is minutes, or longer if many have a TTL (extrapolated). It also needs a quorum of each range that has such a key. A TTL runs from its new write, so the rest of the command counts against it, as in a restore.

**What remains.** `--skip-archive` reads no cut, and counts the time as before. It is also the way to omit the step, which waits for space on a full standby, as every writer does.
An `export` before the promotion counts the time too, as the operator tester, a model, found. It reads the nodes, which do not know the cut's TTLs.

**Tests.** `TestPromotionCountsNoOutageAgainstATTL`, on processes, fails without the fix. `TestPromotionEndsWithTheTTLsOfItsCut` and `TestLostFileOfAnAppliedCutStopsNoPromotion` check the stream. `TestPromotionWithoutItsArchiveCountsNoOutageAgainstATTL` is expected to fail.
