# One corrupt value blocked a recovered range

**Found by** the storage tester, a model.

**How it showed.** Two disks were lost, and one bit had flipped on the third. `recover` succeeded, but no learner caught up, so the range served nothing. Deleting the key needed a quorum.

**Cause.** A source omits a value that it cannot read, and the learner asks again. A sole voter has nobody to repair it from.

**Fix.** A sole voter remembers which learners have asked in vain for which key. Once all running ones have, the key counts as unreadable: `status` says so, `recover` lists it,
and `--accept-data-loss` has the voter save a tombstone, which reaches views and copies as any other. A learner that holds an intact copy does not ask; it joins, and the voter repairs from it.
The command waits up to 5 s for the copy to reach a further key.

**Rejected on paper.** Deleting without the operator: a read error can pass, and nobody would learn the key. Copying the record without its value: a view of its prefix would never load.

**Cost.** Kinds 116 and 117. A large range may need a second `recover`.

**Tests.** `TestSoleVoterDeletesOnlyAKeyThatNoLearnerHolds`, `TestRecoverDeletesAndNamesAKeyWithNoReadableCopy`.
