# Defaults

A warning in the manual can hide a bug: the product does the wrong thing, and the text says so. This is a review, by a model that wrote
none of the system, of every caveat in the manual, the help texts and the journal's limits. One that stood for a wrong result, a loss or a
leak under default settings counts as a bug.

## Bugs

| caveat or behavior | what happened | fix | test |
|---|---|---|---|
| "A rollback goes unnoticed only if the disk loses less than about a second" | Any amount was lost, and `get` returned the old value | [Below](#a-restored-directory) | `TestRestoredDirectoryFormsNoQuorumWithAStaleNode` |
| A backup has the writes saved "before the export first began" | Tuesday's export continued Monday's failed one, and held Monday's values for most keys | Only a run interrupted under 15 minutes ago is resumed | `TestOldRunsAreNotResumed` |
| "To start over, delete `FILE.progress`" | A restore skipped the keys that an import of any age had written, whatever had become of them | The same | The same |
| An export "replaces any file of that name" | After the loss of a cluster, a scheduled export of its empty successor replaced the only backup | Another cluster's backup is refused | `TestExportKeepsTheBackupOfAnotherCluster` |
| A refused export | It left `FILE.partial` | An export that has read no key removes it | `TestExportThatReadsNothingLeavesNoFile` |
| The check for a live writer "is advisory" | After a rolling restart no node knew an idle writer, so `put` fenced a running zone server without `--force` | A writer repeats its fence on each new connection | `TestIdleWriterStaysListedAfterARestartOfAllNodes` |
| The lag is printed "on a terminal" | Without a quorum, a script got an arbitrarily old value and no sign of it | A lag over 1 s is always printed | `TestPausedQuorumRefusesWritesAndViewsReportLag` |
| Values that a script reads from a file | A line break or byte order mark in an address list was refused. A carriage return made `--rack a` another rack, and a trailing space became part of the password | Padding is ignored | `TestAddressListsAcceptTheContentsOfEditedFiles`, the agent's password test |
| `--replace-after 0` | It silently meant 5 minutes | Refused | |
| `dev` deletes its data at exit | Only the help said so | The `ready` line says so | |

The first and the sixth were reproduced on real processes by running their tests without the fix. The others were found by reading.

### A restored directory

Stop three nodes and copy A's directory. Run A and B, write, and stop them. Restore A, and start A and C. Neither knows of the write,
and together they are a quorum of the range and a majority of the controller.

| option | result |
|---|---|
| Every starting node waits for all neighbors | Safe, but one dead node would keep its four neighbors from ever restarting |
| A copied directory takes a new disk ID | Safe for one node. Moving every node's directory would lose every vote, and need `recover` |
| A copied directory ignores the controller's confirmation | Not enough: the controller demotes the missing witness, and then none is missing |
| **A copied directory waits for all neighbors, and is silent toward the controller meanwhile** | Chosen. Ordinary restarts are as before |

A copy is recognized by the change time of the empty lock file, which no copying tool can preserve. Inode numbers were rejected because
they are reused, and the birth time because an overwrite in place keeps it. A `chown` is a false positive, which costs only the wait.

My first version asked each neighbor for the last position that it had seen. It passed 5,000 simulator seeds, and a longer run then
broke it: after a power loss of all nodes, the neighbors had forgotten that position. The copy now drains each of them.

**Not fixed:** a block-level snapshot keeps the change time. To A and C, that history is identical to a restart with B down, so
no rule can serve one and refuse the other. Tolerating a rollback and a crash at once takes a fourth replica.

## Not fixed

| caveat | verdict |
|---|---|
| Lag can be too low while chrony slews faster than 0.1% (since fixed: [clock.md](clock.md)), or after a hypervisor stops the clock | A wrong figure under another program's defaults. The manual gives the setting; see [assumptions.md](assumptions.md) |
| A writer that is cut off from every node is not seen as live | It cannot be told from a dead one, and fencing it loses no saved write |

## Not bugs

| caveat | verdict |
|---|---|
| Two of three disks lost | The range refuses writes until an operator accepts the loss |
| `recover` cannot tell a partition from a loss | It needs `--accept-data-loss`, and lists the loss first |
| `--insecure`, `--force`, `--take-ownership`, `--trust-copied-directory` | Off by default |
| Loopback needs no credential | Required by the interface |
| Credentials expire after a year, and cannot be revoked singly | An outage, not a wrong answer. An alert fires 30 days before. The rotation of the authority was run as documented |
| Data and backups are not encrypted; prefixes do not restrict reads | Their files are private, and reading needs a credential |
| `import` overwrites the keys that its file has | That is a restore. It refuses live writers and other owners' keys |
| A backup is no snapshot; there is no atomicity across keys | The data model |
| An unacknowledged create can appear after `Writer.Scan`; an unknown write can apply later | Nobody was told that it was saved, or that it was not |
| `RKV.SETASYNC` is given up after its connection has closed | Its reply means queued, `RKV.FLUSH` means saved, and the loss is logged |
| A view can grow past `MaxBytes`, and remembers changes until `Changes` is called again | Evicting or forgetting would give a wrong answer. Both grow only with the distinct keys watched |
| `status` exits with 0 for an unhealthy cluster | `--wait` fails, and `--json` has `healthy` |
| Demotion waits 15 s after mass failures; a new leader restarts the replacement timers; a voter that reaches only the leader stays | They cost time or redundancy. The manual lacked them |
| A full disk is not replaced, and a node without its reserve cannot start | It refuses, with the cause |
| Three racks double the cost of a leave; shares count slots | Cost only |
