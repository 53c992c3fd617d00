# Copies that started with their originals formed a second cluster

**Found by** the tester of restarts, a model, on real processes.

**How it showed.** Three nodes stopped, and their directories were copied. All six processes started together, the copies on other addresses, and no packet was dropped.
In 8 of 47 attempts a healthy side lacked saved keys, and in 8 more the cluster stayed unwritable.

**Cause.** Only a leader told a copy from a node that had moved, and only while it had a session with the original. Without one, each node follows the process that first states an ID (`recordAddress`).
So two disjoint triples each attested their disks and elected a leader. The controller's simulation confirmed that: 79 of 200 seeds ended with two leaders that commit, and 10 with none.

**Fix.** A directory stores the address of its last start, and the inode number and birth time of its `format` file, which no file-level copy preserves.
If both have changed, the node exits before it states its ID, unless `--moved-from` names the stored address. So a flag that stays in a configuration confirms no copy of the moved node.
A block-level snapshot keeps the inode. So a node on a new address also inspects the address in its ring for up to 2 s, and exits if its own disk ID answers.
No message changed. Both checks are in `internal/server`, so the simulator does not run them.

**First attempt.** The inspection alone. It missed originals that started 5 s later.

**Cost.** A move that both copies the files and changes the address needs the flag. So does a directory of an earlier release whose first start with this one is at a new address.
A start on a new address takes 2 s longer, unless another disk answers at the former one. Without birth times the change time is used, so a `chown` then counts as a copy.

**Replaced.** Block-level snapshots passed both checks. [A later fix](snapshots-form-second-cluster.md) removed the fingerprint.

**Tests.** `TestCopiesThatStartWithTheirOriginalsFormNoSecondCluster`, now on real processes, `TestMovedFromConfirmsOnlyOneMove` and `TestConfirmedCopyIsRefusedWhileItsOriginalAnswers`.
