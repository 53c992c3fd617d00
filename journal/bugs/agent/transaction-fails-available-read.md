# A `MULTI` fails its read of an available key beside an unavailable one

**Found by** the cache's tester, a model, on real processes.

**How it showed.** One range was down. A `MULTI` had a `GET` of an uncached key of another range, and a `GET` of an unavailable key. Both answered `UNAVAILABLE`.

**Cause.** A transaction loads its keys with one watch, which releases all of them when it fails. The snapshot has only the keys that it reads before that release.
At `fd438b5`, the first key of a wide transaction won this race in 3 of 6 runs. Since `dbda6e34` it wins in none of 6. A later key, or one of a narrow transaction, failed in all 6 at both commits.

**Open.** No fix was built. Undoing that part of `dbda6e34` would restore only the race, and [failing reads would evict again](failing-wide-read-evicts.md). The `GET` succeeds outside the transaction.

**Test.** `TestTransactionAnswersAnAvailableKeyBesideAnUnavailableOne` is expected to fail.

**Since fixed** by [the new core](../../decisions/agent-core.md), which replaced the mechanisms and some of the tests above.
