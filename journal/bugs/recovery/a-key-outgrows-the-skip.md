# A key could outgrow the skip of a recovery

**Found by** a model, which proposed it as a [limit](../../decisions/limits.md). The reviewer, a model, rejected that.

**How it showed.** In the simulator, a promise stood for 18 billion forced acquisitions. After `recover --accept-data-loss`, the key's next generation was below the undone one.

**Cause.** A recovery skipped 2^48 to 2^49 generations, and nothing kept a key from taking more. Imports that no survivor had seen also used up that distance.

**Fix.** Generations are divided into blocks of 2^49, and a recovery starts in the next one. Nothing leaves its block before that:

- An import is refused if it could start past the middle of the block.
- An origin refuses each phase 1 and each write in the last quarter. One request advances by at most 2^20, so none can jump over that. The check of a write needs no ring, and that of a phase 1 follows the check of its incarnation, so a node with an old ring refuses nothing wrongly.
- That quarter remains for expiries and for recoveries of pending records, which take one generation each and have no new work once writers are refused.

A promotion skips eight blocks, so it is exact too, unless the primary has had eight recoveries after the standby's last cut. An import still relies on a random distance, since a backup does not name its source's block.

**Cost.** A slot refuses writers after 9 to 28 billion forced acquisitions without a recovery, with an error that advises a restore into a new cluster. A client of 0.5 gets its timeout instead, and a node of 0.5 enforces nothing.
A cluster takes about 2,000 changes of an import's source between two recoveries, where it took 65,000. Each phase has one more comparison.

**Tests.** `TestKeyWithoutGenerationsRefusesWritersAndStillExpires`, `TestRecoveryRepeatsNoUndoneVersionOfTheLastGeneration` and `TestRecoveryThatMissedEveryImportPassesAllOfTheirGenerations`. They replace a test whose promise of 2^52 no writer can reach any more.
