# Imports used up the distance that a recovery skips

**Found by** the tester of the restore's fixes, a model.

**Symptom.** After 400 imports from two other clusters in turn, and a recovery with data loss, a write repeated an undone version.

**Cause.** All [skips](versions-repeat-in-a-new-cluster.md) share 2^29 generations. The controller remembers only the last source, so each change of the source takes 1/32 to 1/16 of the rest.
By calculation, 15 such imports halve every later skip, of a recovery or an import, and about 350 exhaust it. No command warns.

**Options.** A share that is reserved for recoveries would end the protection of imports sooner. Remembering every source helps only when sources repeat. A full fix needs a larger range, and so another encoding of a recovery's copies.

A key could also outgrow a recovery's skip of 2^27: by 134 million conditional writes, or by only 13,400 forced acquisitions.

**Fix.** A copy at a distance of 2^29 or more keeps that modulo 2^29, and nodes compare such originals modulo 2^29. Below 2^30 the encoding is the one of 0.5, which saturated from there on.
The original that anyone decodes is never too low, so a client of 0.5 concludes nothing false, and at worst reports an unknown outcome. Skips then need no budget: an import skips 2^36 to 2^37 generations, and a recovery 2^48 to 2^49.
A batch of expiries ignored the skip, so a tombstone could repeat an undone version. It now uses the same next generation as any phase 1.

**Rejected.** An exact encoding: the distance and the original's counter need 84 bits. A node's recovery that stays below the skip: a writer's promise may already be above it.

**What remains.** A key could still take 2^48 generations between two recoveries, until [origins refused that](../recovery/a-key-outgrows-the-skip.md).
A commit that is interrupted across a skip, on a key whose previous record precedes another skip, is misjudged with a probability of 2^-29. So is a reused message ID after a skip.

**Cost.** After a skip a version takes 5 or 6 more bytes on the wire than at generation 1. Past 2^61 a skip is refused, which takes over 4,000 recoveries or 65,000 changes of the source.
A standby follows its primary's skips, so its nodes must run 0.6 first.

**Tests.** `TestRecoveryRepeatsNoUndoneVersionAfterManyImports`, `TestRecoveryRepeatsNoUndoneVersionOfAKeyWithManyGenerations`, `TestCommitThatIsInterruptedAcrossASkipStaysAtomic`, `TestExpiryAfterASkipRepeatsNoEarlierVersion` and `TestCopiesAtAnyDistanceKeepTheirOriginal`.
