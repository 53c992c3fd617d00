# Open: the first of two dead nodes does not repair a cluster of three

**Found by** the tester of restarts, a model, on real processes.

**How it shows.** C is killed, and B 8 s later. Starting C leaves the cluster without a leader, where `544aa63` resumed. The same holds if C was cut off, and had lost its ranges. Starting B works, and so does the override that `status` names.

**Cause.** A and B have [excluded](bug-refused-connection.md) C, and A keeps that until B withdraws too.

**Not fixed.** If A worked with C alone, B's exclusion would attest to an old disk of A. Without exclusions, every restart beside a dead node would wait. The manual now says which node to start.

**Test.** `TestExcludedReplicaReturnsAfterASecondOneHasDied`, expected to fail.

**Design.** B's exclusion must stop attesting to A once A may have worked with C. So a restarted A would also need C's write counters whenever C answers, and an exclusion would hold only while C is absent for both.
That is unsafe if C dies again before a rolled-back A starts. A safe form needs a third durable witness of the withdrawal, which a cluster of 3 with one dead node lacks. Either is a change of the protocol.
