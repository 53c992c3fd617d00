# A promotion counted the primary's outage against TTLs (open with `--skip-archive`)

**Found by** a reading of the journal, a model's. Release 0.5 has it too.

**How it showed.** A standby was promoted a second after its last cut, and a key had a second less than that cut gave it. The primary's TTLs stand still while its nodes are down, so a longer outage deleted keys that the cut had.
A key that a follower had applied late was too long by that delay instead.

**Cause.** A standby's deadlines run in real time from each save. Only a resync of the primary corrected them, and a lost region makes none.

**Fix.** After its last cut, the stream of a promotion gives that cut's keys with a TTL once more. They change no value and no progress, so an interrupted promotion leaves the standby at its cut.
A cut that the archive can no longer give whole causes a warning, and stops no promotion.

**Not built.** The standby's uptime could follow the archive's age, or go back at the promotion, which would cost nothing for each key. But voters adopt each other's earlier deadlines, so one that has moved its clock would take back the deadlines of one that has not.
An extension in the ring avoids that, and needs a mark in each record that a follower has written, which those of 0.5 lack.

**Cost.** `promote` reads all headers of its cut, and the pages of values that have a key with a TTL, and writes those keys. With a million keys of 100 bytes in a directory it took 0.5 s with no TTL, 2.7 s with a tenth, and 30 s with all; one run each, on 8 CPUs.
That grows with the keys: at 200 million it is minutes, or longer if many have a TTL (extrapolated). It also needs a quorum of each range that has such a key. A TTL runs from its new write, so the rest of the command counts against it, as in a restore.

**What remains.** `--skip-archive` reads no cut, and counts the time as before. It is also the way to omit the step.

**Tests.** `TestPromotionCountsNoOutageAgainstATTL`, on processes, fails without the fix. `TestPromotionEndsWithTheTTLsOfItsCut` and `TestLostFileOfAnAppliedCutStopsNoPromotion` check the stream. `TestPromotionWithoutItsArchiveCountsNoOutageAgainstATTL` is expected to fail.
