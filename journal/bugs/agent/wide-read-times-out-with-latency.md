# A wide read timed out in a healthy cluster

**Found by** the agent's tester, a model. It was a regression of `7f9a8fd`.

**How it showed.** With a round trip of 120 ms, a first `MGET` of 150,000 keys answered `UNAVAILABLE`.

**Cause.** Its parts of 4,096 keys were loaded sequentially under one timeout.

**Fix.** Each part has its own timeout, and the first failure ends the read.

**Cost.** Such a read can outlast `--write-timeout`. That one took 11.6 s on a loaded machine, and 3 s with `544aa63`, which did not bound its memory.

**Test.** `TestEachPartOfALoadHasItsOwnTimeout`.
