# `import --from` exited with 0 and keys missing

**Found by** the operator's tester and the tester of other systems' bug reports, both models.

**How it showed.** The source restarted once, with all its data, and 24,000 of 100,000 keys never arrived. From a replica whose link was down, 1,000 of 2,000 arrived.

**Cause.** go-redis reconnects and repeats a `SCAN` with its old cursor, which has no meaning under the new process's hash seed. Nothing looked at the source's role.
The same kind, from reading: a failover behind one address, and a slot that moves to a shard that was already scanned.

**Fix.** `redisSource` states what a complete scan needs, and checks it:

| need | check |
|---|---|
| One process for each shard | Every new connection must report the first one's `run_id` |
| No slot moves | Each primary's own line of `CLUSTER NODES` is equal before the first pass and after each, has no migration, and the lines add up to the assigned slots |
| A replica has what its primary has | Its link is up, and its offset reaches the primary's, before the first pass and after each |

**Rejected.** Turning retries off also fails on an idle connection that the server closes, which loses nothing. `master_link_status` alone stays `up` for a minute of a silent partition.
Refusing every replica would end the usual way to spare a primary.

**Cost.** A source without `run_id`, or a replica whose primary refuses the password, is refused.

**Tests.** `TestImportFailsIfItsSourceRestarts`, `TestImportFailsIfASlotOfItsSourceMoves`, `TestImportReadsAReplicaOnlyIfItHasCaughtUp`.
