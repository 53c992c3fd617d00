# An old version matched another value after a restore or a recovery

**Found by** the tester who followed up the leads, and for a recovery by the clients tester, both models.

**Symptom.** A shop had read a stock with its version. After a restore into a new cluster, or a lossy recovery, its compare-and-swap replaced a later value, and the item was sold twice.

**Cause.** Every cluster starts a key at generation 1 and its writers at epoch 1, and a recovery continues from its source's generations. Only a promotion raised `FirstGeneration`.

**Fix.** Before it writes the keys of another cluster, an import makes the controller skip a random distance, once for each source: 2^24 to 2^25 generations, and 2^20 times as many epochs. It waits until every voter has that ring.
The distance is random because a backup does not say how far its source has skipped. So a stale version matches with a probability of at most 2^-24, and never if its generation is below the skip. A lossy recovery skips 2^27 to 2^28 generations.

**Wrong guess.** The first plan skipped 2^44 generations. But a recovery's copy of an intent stores its distance from the original in 30 bits, so a commit that was in flight across such a skip would lose its proof. A promotion's 2^52 is safe only because it precedes every record.
All skips therefore shared 2^29 generations, and each took a share of the rest.

That protected no key whose generation was beyond the skip, and imports used up the share. The [second fix](imports-exhaust-the-skip.md) removed that bound, and has the present distances.

**Cost.** Afterwards a version takes 3 or 4 more bytes on the wire, and an epoch 6. A backup of another cluster is refused until every node runs 0.6. Any credential with a writer name may cause a skip.

**Tests.** `TestNoVersionOrEpochOfTheSourceMatchesInANewCluster`, `TestSkipRaisesVersionsAndEpochsOnceForEachSource`, `TestRecoveryRepeatsNoUndoneVersion`, and one of eleven seeds of the simulator.
