# Thinning admitted the cursor of a lost history

**Found by** the testers of the archive and of other systems' bug reports, both models.

**How it showed.** An archive continued from a copy that lacked the last cuts of a standby. Its follower was refused until `--thin-after` had passed, and then continued. The standby kept a deleted key for good, with a low lag.

**Cause.** Only a single cut named its predecessor. Reading the code showed three more paths without a check: the runs of a restore, a cursor within a lost cut, and a follower that had started one, since its cursor named only the cut before.

**Fix.** A merged run has the IDs of all its cuts. Each run of a state is checked against the next older one, and each batch against both cuts of the cursor. A follower's cursor names the started cut before its first write.

That cursor has the incarnation of the started cut. A follower that was stopped within a merge across a recovery took the earlier cuts for another recovery, and could neither follow nor be promoted. Only a higher incarnation is one now.

**Cost.** 4,097 IDs in the manifest of a run of level 2, and one more catalog at the start of a reader. A run that 0.5 has merged has no IDs, so a cursor inside it is accepted as before.

**Tests.** `TestCursorOfALostHistoryIsRefusedAtEveryLevel`, `TestRunOfAnotherHistoryIsDamage`, `TestStartedCutOfALostHistoryStopsTheFollower`, `TestFollowerContinuesWithinAMergeThatCrossesARecovery`.
