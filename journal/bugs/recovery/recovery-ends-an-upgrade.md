# A recovery ended an unfinished upgrade

**Found by** the operator's tester, a model.

**How it showed.** After `recover --accept-data-loss` through a node of 0.6, the cluster had wire format 6. A surviving node of 0.5 was shut out of the controller, and the range that only it held saved no writes.

**Cause.** `StartIncarnation` took the format of the node that ran it.

**Fix.** It takes the newest format that every survivor reports, or the ring's if that is higher. The leader raises it later, as in any upgrade.

**Cost.** None.

**Test.** `TestRecoveryAdoptsOnlyAFormatThatEverySurvivorSupports`.
