# A full disk's reserve can run out (partly open)

**Found by** the simulator. Both cases are still open in part.

## The controller's state outgrows the checkpoint

**How it showed.** On three processes, a file took the free space of one node, while clients opened 1,700 writer names of 200 bytes a second. Within 10 s that node had no spare segment, and it then could not start.
An earlier attempt with deletes and restarts had shown nothing.

**Cause.** A checkpoint file has 4 MiB of room for metadata, and the controller's state and log reached 25 MiB. Without a checkpoint no log segment is freed.

**Fix.** A checkpoint that finds no space past the end of its file removes a spare segment, unless that is the last. In the same run the node then kept committing, with checkpoints of 24 MiB, and restarted.

**Cost.** A smaller reserve until space returns.

**Open.** More growth than that, or a program that takes the freed space first. Refusing Raft entries instead would stop the controller of a full cluster, which is needed to add a node. Not built.

**Tests.** `TestCheckpointTakesSpareFilesWhenMetadataOutgrowsIt`. `TestCommitsContinueWhenMetadataOutgrowsTheReserve` is expected to fail.

## Two disks fill at once

Pending records that no second voter can store stop a range's barriers ([exhaustion.md](../../decisions/exhaustion.md), which also has the rejected fixes).
Three runs on processes did not show it: 16 connections wrote values of 30 KB, 1 MiB or 4 MB, while two tmpfs volumes shrank from over 3 GiB free to 20 MiB. Lag was under 0.2 s afterwards.
Slower disks would have more under way. The simulator shows it with eight times the headroom open: `TestBarriersCompleteAfterTwoDisksFillAtOnceUnderABulkLoad` is expected to fail.
