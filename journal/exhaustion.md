# A store that runs out of disk, descriptors or memory

## Problem

Three nodes on 200 MB disks were filled with values, and a client then acquired absent keys. Afterwards deletes hung, and a killed
node did not start again. With `RLIMIT_NOFILE` at 256, 300 clients made nodes exit at their next segment file. The index panicked
at 16 GiB (read, not reproduced).

## Full disk

Only values were refused. A promise for an absent key is no value, but it grows every later checkpoint. Once a checkpoint did not fit
its file, no log segment could be freed.

Refusing new keys was the obvious fix. A test with 8 KiB segments, 30 seeds and values that arrive faster than files are allocated
(`TestFullDiskRefusesNewKeysAndKeepsItsReserve`) then found four more ways to lose the reserve, one after another:

| how the reserve was lost | rule |
|---|---|
| The disk counted as full only after an allocation had failed, and values admitted meanwhile filled the reserve | Predict it: full as soon as the free space cannot replace the requested files |
| With 3 spare files the log took two and the cleaner could not get one, so partly empty segments stayed | 4 spare files |
| Promises and the cleaner's own operations filled the log's last file, and a checkpoint waits for the log | The last half segment admits only metadata. Our first version forgot that the footer repeats the operations, so that half was never reached |
| Spare files took the space that the checkpoint files needed next | The checkpoint's reserve goes first, and counts in the prediction |

The last rule caused a deadlock of its own, which an older test caught: a checkpoint waited for the log, and the log's file for the
checkpoint's reserve. An empty pool is now exempt.

We considered a start that needs no commit. A node would then report a log epoch that is not durable, and after a second crash look
like a rolled-back disk. We did not build it.

## Descriptors

| option | result |
|---|---|
| Treat `EMFILE` as a full disk | No exit, but a limit of 1,024 caps a node at under 16 GB, and clients can take the store's descriptors |
| **The same, and close idle segments beyond a quarter of the limit** | No cap. A read of a closed segment costs one `open` |

A file with unsynced writes keeps its descriptor, because Linux may report a lost write only to a descriptor that was open at the time.
A read that finds no descriptor fails without being reported as corruption.

## Memory

The index gets up to 3/4 of the store's memory for clients' new keys, and 7/8 for keys copied from other replicas. With one threshold, a
replica that is slightly fuller than its neighbors could never hold what they had admitted. The cache takes what is left. Cells are
never returned to the system, so past the limit a new key is admitted only into the cell of a removed one of the same size.
