# The keys of one tag expired late

**Found by** the core tester, a model, on real processes.

**How it showed.** The last of 95,000 keys with one tag and one deadline expired after 3.4 to 7.5 s, against 1.5 to 1.9 s with 1,000 tags. Keys that commits had written took 7.7 s, and their view lagged by over 1 s.

**Causes and fixes.** Each row is one run of that load on three nodes, and includes the rows above it.

| cause | fix | plain keys, s | keys of commits, s | their view's lag, ms |
|---|---|---|---|---|
| Voters divided the expiries by slot, so one tag had a third of the range's rate | They divide by a hash of the whole key | 1.5 | 5.0 | 1,053 |
| The tombstone of a transactional key named no predecessor. So it left its slot inconsistent, and readers and further expiries waited for a barrier | It names the expired version, as a writer's delete does | | 3.4 | 260 |
| A transactional key took three proposals of its own, also with 1,000 tags | It expires in a batch | | 1.6 | 139 |

With a load average of 150 to 290 on the machine's 32 CPUs, three further runs with commits took 1.5, 2.1 and 2.2 s, and three with 1,000 tags 1.5, 2.3 and 2.7 s. Plain keys took 1.3 s.
So the tag no longer matters, but keys of commits have less margin. Pulls list each of their tombstones, which is a guess at the cause.

**Why the batch is safe.** [Rule 4](../../decisions/atomic-commits.md#rules) needs two voters that durably have the record saved in a consistent slot, before a record of a new generation exists.
That fact never becomes false, so it need not follow the promise. The origin checks it before its promise, the other voter refuses to promise without it, and each then syncs. A refused batch falls back to single expiries.

**Cost.** A timer holds the hash in its padding, and each write with a TTL computes it. Until every node runs 0.6, voters divide by slot and batch no transactional key.

**Tests.** `TestKeysOfOneTagExpireWithinTwoSeconds`, `TestExpiriesOfTransactionalKeysKeepTheirSlotConsistent` and `TestBatchExpiresATransactionalKeyOnlyAfterAVoterConfirmsIt`.
The random workload gives no transactional key a TTL. A temporary build whose creates with a TTL were transactional passed 438 seeds.
`TestEphemeralKeyOvertakesOverdueKeysWhichTheStatusShows` relied on one voter for a slot, and now picks as many keys of one voter.
