# The first of two dead nodes does not repair a cluster of three (a limit)

What this file calls open is now a stated limit. [limits.md](../../decisions/limits.md) has the proof and today's tests.

**Found by** the tester of restarts, a model, on real processes.

**How it shows.** C is killed, and B 8 s later. Starting C leaves the cluster without a leader, where `544aa63` resumed. The same holds if C was cut off, and had lost its ranges. Starting B works, and so does `recover`, which `status` names.

**Cause.** A and B have [excluded](refused-connection.md) C, and A keeps that until B withdraws too.

**Not fixed.** If A worked with C alone, B's exclusion would attest to an old disk of A. Without exclusions, every restart beside a dead node would wait. The manual now says which node to start.

**Test.** `TestExcludedReplicaReturnsAfterASecondOneHasDied`, expected to fail.

**Why the wait is necessary.** A and C see the same in these two histories:

1. B has died, and C returns.
2. B is cut off, and C returns. Later A and C stop, A starts on a copy from before the partition, and B is reconnected.

For B and the restored A, history 2 is a reboot of A beside a removed node, which must not wait. So they would lack whatever A and C had saved.
The override [no longer ends this wait](running-partner-hides-rollback.md), for the same reason.
