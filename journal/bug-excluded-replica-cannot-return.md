# Open: the first of two dead nodes does not repair a cluster of three

**Found by** the tester of restarts, a model, on real processes.

**How it shows.** C is killed, and B 8 s later. Starting C leaves the cluster without a leader, where `544aa63` resumed. The same holds if C was cut off, and had lost its ranges. Starting B works, and so does the override that `status` names.

**Cause.** A and B have [excluded](bug-refused-connection.md) C, and A keeps that until B withdraws too.

**Not fixed.** If A worked with C alone, B's exclusion would attest to an old disk of A. Without exclusions, every restart beside a dead node would wait. The manual now says which node to start.

**Test.** `TestExcludedReplicaReturnsAfterASecondOneHasDied`, expected to fail.
