# `promisecheck` skipped the override, and excused a wrong `recover` reply

**Found by** the tester of exclusion offers, a model: the first on real processes, the second by reading.

**How it showed.** `-nodes 3 -seed 10` failed `convergence`. The run ended just after a restore and a neighbor's restart, so the range waited for `--skip-disk-verification`, as the README's known issues say.

**Cause.** Once `-duration` had passed, `waitForRecovery` ran the operator's steps only after a corruption.
And a wrong `recover` reply was recorded as `recovery`, which is in `timingChecks`, so it did not fail `-safety-only`.

**Fix.** `waitForRecovery` runs those steps after a wipe or restore too, with the same limits as during the run. A wrong reply is `recover-reply`, a safety check.
Three outcomes that a slow machine can cause remain `recovery`: an error without output, an error after the expected reply, and `no range needs recovery`.

**Cost.** Such a run lasts at least 5.5 s longer, and its final convergence check starts after that wait.

**Tests.** `TestRecoverIsCheckedAfterADiskLossAtTheEndOfARun` fails without either change.
On real processes, `-nodes 3 -seed 319 -duration 4s` failed `convergence` without the fix and passed with it, in one run each. Seed 10 passed too.
