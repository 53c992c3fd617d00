# Three checks had been loosened after they failed

**Found by** the review of tests, a model, in the history of commits.

| check | now |
|---|---|
| Lag when moves cannot overlap ran with 30 ms of jitter, because 60 failed (`f07ba15`) | It runs with 60 ms, and is [expected to fail](../view/lag-under-jitter.md). The run with 30 ms stays |
| The simulator excused the refusal of a key's only writer (`2816c41`) | The exemption was removed with the fix of that refusal |
| promisecheck took a server that opened no further writer as exited, which excused a false `WriterClosed` (`09f4513`) | It requires a recorded kill or exit. A server records its exit itself, since its host may close the writer before the parent notices. `TestFeatureChecks` has the broken history |

CI now runs promisecheck with `-safety-only`. For that, `early-lapse` and `backup` each gave the part that depends on time to a check of its own, `healthy-lapse` and `backup-command`.

One check was wrong. An export had to succeed within 30 s of the last fault's start, although a restart beside a dead node can wait for the operator for longer. The 30 s now begin when the last fault has healed.
