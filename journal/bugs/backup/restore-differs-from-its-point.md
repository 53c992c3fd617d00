# A restore succeeded, and its keys differed from the point

**Found by** the archive and studio testers, and the one who followed up their leads, all models. The absent key with a later owner was a known issue.

| symptom | cause |
|---|---|
| After `--force`, players had both a refund and their sword | A page was compared before its owner's name was opened, and so fenced |
| The zone of the bad release went on writing | Only the owners at the point were opened |
| A key vanished seconds later | The comparison ignored that it was ephemeral |
| 27 of 60 keys took a dead zone's value when a node returned | That node alone had them as pending, which neither a read nor a fence changes |
| The restore stopped halfway, and its repetition chose an earlier cut | The workers had thinned its point |
| It stopped after its deletes, between `recover` and `resume` | It opened names with `IfEpoch`, which that recovery refuses |
| A zone was refused a key without a value | The search for later keys skipped those |
| A zone could not create a deleted key for an hour | The restore had made it a former owner |

**Fix.** A restore, and an import that compares keys, now take these steps:

1. Hold the point in the archive, and check everything. Without a prefix, every open name but a worker's counts, also one that owns no key.
2. Open each name whose last epoch may still write.
3. Run two barriers at **every** voter. The first brings it the fences, and the second settles what it accepted before them. A silent voter is outwaited: once it is removed, it drops its pending records as a learner.
4. Compare and write, from reads that follow the second barrier.
5. Repeat the barriers, and compare everything again. That finds senders and conditional writes, which no fence stops.

Without a prefix, the restore's writers add no former owner, since every process is fenced. With one, the zone still runs with the player in its memory, so its loss must stay.

**Rejected.** An acquisition of each equal key settles it too, but rewrites the whole cluster. An earlier fence alone leaves the pending write. Clearing a key's former owners would end losses from before the point.

**Cost.** One more pass over the source and the cluster. A wait of about 3 s just after a node has failed, and a refusal while the command cannot reach a voter that the cluster can. A restore of all keys is refused beside an idle writer, and beside a zone whose keys are unchanged.
A player who logs in during his restore makes it fail at its end. A bucket that refuses the hold only causes a warning, since a full or read-only bucket must not prevent a restore.

**Tests.** `TestRestoreOfAllKeysEndsEveryEarlierWriter`, `TestRestoreOutlastsTheVoteOfASilentNode`, `TestExactImportReportsAValueThatChangesMeanwhile`, `TestFailedRestoreKeepsItsPoint`,
`TestRestoreReleasesAnAbsentKeyThatWasAcquiredSince` and `TestRestoreBeforeResumeOpensTheOwners`.
