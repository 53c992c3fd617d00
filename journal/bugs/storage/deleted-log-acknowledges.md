# A node acknowledged writes to a deleted log

**Found by** the tester of users' reports, a model.

**How it showed.** After `rm` of a running node's files, it went on voting until it needed its next segment. `status` and `verify` saw nothing.

**Cause.** A write and a sync succeed on the descriptor of an unlinked file. Reopening an idle file even created an empty one.

**Fix.** Each file remembers its device and inode. After a commit's sync, and before it counts, `stat` of the path must return them; otherwise the node stops as after a failed
sync. The link count would miss a directory that was moved. A timer checks the other files, and a scrub checks all. A deleted format file is written again.

**Cost.** One `stat` on the loop for each commit, and up to 259 a second on a worker. A node whose directory is moved while it runs now exits.

**Tests.** `TestNoWriteToADeletedOrReplacedLogBecomesDurable`, `TestIdleStoreFailsWhenAFileIsDeleted`, `TestScrubAndMonitorRestoreADeletedFormatFile`.
`TestIdleStoreDoesNoIO` forbade every event. It now does so with the timer off, and forbids every read, write and sync with it on.
