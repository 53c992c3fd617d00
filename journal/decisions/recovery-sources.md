# One source for each recovered range

## Problem

In 0.4, `recover` tried to keep as much as it could of a range with no intact voter. It ordered the remaining copies by their last cursors, and merged the best two by version.
Each round of testing found another pair of copies that it ordered wrongly, and each fix added state to every node: cursors that outlive their streams, the log epochs that a cursor had passed,
upper bounds for stopped learners, and the metadata from before a gap in the log. That came to 514 lines and about 150 in their callers, and five known issues remained:

| class | symptom |
|---|---|
| wrong answer, three triggers | Deleted keys returned, although a surviving node had every delete |
| loses data | Writes were discarded that a running node still had, when three copies each lacked some |
| availability | A merge waited for ever when neither node had space for both copies |

The cause is the same in all of them. A key that one copy lacks is either deleted and purged, or lost, and no cursor says which.
A merge must guess: keeping the key revives a delete, and dropping it loses a write. [The last attempt](../bugs/recovery/recover-revives-keys-beside-learner.md) has the figures: 41 revived keys beside a learner, and 303 lost writes beside a snapshot.

## Options

| option | result |
|---|---|
| Order and merge more precisely | Tried through 0.4. No evidence separates the two cases once a disk is damaged |
| One source, and discard the rest, as CockroachDB does | Simple, but it loses writes that a running node has, and a stale source revives deletes silently |
| One source, and serve no key that another copy lacks | Splits commits, and deletes data that nobody has saved |
| Withhold on the nodes, as a per-key flag | Needs a disk format, replication of the flag, and a rule for every read path |
| **One source. The command saves all differences, and deletes the doubtful tags by ordinary writes** | Chosen |

## Rules

`internal/operations/recovery` implements them, and [Guarantees](../../docs/guarantees.md) has the contract.

1. A range with fewer than two surviving voters, or without a quorum, gets one source: the operator's `--source`, or else a voter on its admitted disk, or else the copy with the most newest records.
2. Before the ring changes, the command lists the headers of every copy, slot by slot, and syncs each record that the cluster will lose.
3. A value of the source is withheld if another copy has a later tombstone, or lacks the key. Its whole tag goes with it.
4. Absence does not count if the source is a verified voter, since no node purges a tombstone before every voter has it. `--disks-not-restored` verifies a voter by the operator's word.
   Nor does it count for an undamaged former voter whose slot floor is at most the value's generation, since a purge would have raised that floor.
5. The controller stores one flag, and refuses `resume` until the command has deleted the withheld keys and cleared it.

Nodes only answer three read-only messages, which `export --node` uses too.

## What the tests changed

`TestRandomRecoveriesKeepTheContract` replays random histories with purges, pending records, lost keys, lost floors and corrupt values on up to five copies.
Its oracle knows each delete that a copy has applied. It failed the first implementation in two ways:

- A withheld key had a saved value under a pending one. The file got only the pending value, and the other copies' saved value counted as "the same as the source's". It now goes to the source's file of older values.
- A withheld value was corrupt on the source and intact elsewhere, and was lost for the same reason. The command now reads it from any copy with that version.

With those fixed, 5,000 seeds pass, and each of eight planted defects in the rules fails within the default 300.

Reading the code found a third. A full node drops a deleted key without storing its tombstone, and raised no floor, so rule 4 would have served that key. It now raises the floor.

A [check on real processes](../measurements/recovery-check.md#an-intact-value-on-a-former-voter-was-lost) found a fourth: a corrupt value of the source that was not withheld.

## Smaller decisions

- **A subdirectory for each attempt.** With fixed file names, a repeated command could replace the files of a request that was still in flight. Waiting for that request to expire would let a timer decide safety.
  Now the ring names the recovery's ID, and the directory with that ID is never written again.
- **Two files for each other copy,** newer and older. With one, an `import` that was meant to bring back lost writes would also roll keys back.
- **Headers first, then values by key.** Reading every differing slot whole would transfer nearly the whole range if 1% of its keys differed.
- **An empty disk is no copy.** Otherwise every replaced disk would withhold everything. A copy whose keys were all deleted still has its floors.
- **Ephemeral keys are ignored,** since the recovery ends their writers. One presence key would otherwise withhold its player.
- **No empty source on request.** The controller erases nothing, so a restore from a backup goes to a new cluster.
- **`status` asks the cluster for a dry run,** and prints the command that it would accept. In 0.4 the nodes wrote the advice, and 70 lines in the command rewrote their text when it was unsafe.

## Cost

- Beside a learner in mid-copy, an unverified source has most of its keys withheld. `--disks-not-restored` avoids that, and otherwise it costs an `import`.
- The writes that only another copy has are in a file, where 0.4 often merged them. The operator decides.
- The command reads one range at a time. One run on three processes of a busy machine, with 500,000 keys of 500 bytes, a snapshot, and a damaged disk with 98,000 later puts and 2,000 deletes:
  the plan took 5.8 s and the recovery 9.2 s. It withheld 10,000 keys, which are the tags of those deletes, and saved 100,001 newer records. Larger ranges were not measured.
