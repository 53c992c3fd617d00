# After a rolling restart, a working majority yielded to a minority's recovery

**Found by** the upgrade tester, a model, on real processes.

**How it showed.** One node of three was cut off and recovered. The other two were restarted 1.5 s apart, and saved 100 writes. When the partition ended, those two exited.

**Cause.** The [grace period](../recovery/late-leader-stops-recovery.md) is only in memory, and a node borrowed it only when it met the recovery. By then no process had one.

**Fix.** A controller replica also borrows it at each start, from each other replica that answers. Lost nodes that start together still have none.

**Not built.** A stored grace period needs a clock that is valid across a restart.

**Cost.** Up to four requests at a replica's start. A side whose replicas all restart at once still needs a leader for 9 s.

**Test.** `TestRollingRestartDoesNotLetRecoveryOfMinorityPrevail`.
