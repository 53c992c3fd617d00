# One restart let a minority's recovery stop the majority

**Found by** the second operator-tools tester, a model, on real processes.

**Symptom.** Two nodes of five were recovered in a partition. One of the other three restarted around its end. All three then exited, and keys from before the partition read as absent.

**Cause.** A node that had just started stopped at the first sign of a recovery, so that lost nodes which start together cannot stop a correct one. It judged its whole side by its own uptime.
The other two then had no leader, and stopped 6 s later.

**Fix.** The evidence now belongs to the side. A process past its first 9 s that has heard a leader for 6 s has a grace period of 30 s from the last reply. A node that has just started asks its controller replicas before it stops, and takes over what is left of theirs.
It takes only the remainder, so a series of restarts cannot extend it. A node without a leader yields to a minority only after its grace period.
Lost nodes that start together have none, and stop as before.

The recovered leader decides by the same evidence: a grace period that was renewed after the recovery. It used to require a present leader, which was wrong both ways:

- A bare majority whose restarted replica waits for a witness elects none. My first version let it stop when its grace period ended.
- A leader that resumes from a pause leads itself for up to 4 s, longer than the 3 s that the evidence had to last. It stopped a correct recovery, as a test written for this fix showed.

**Limit.** A side that has had no leader for 30 s, or all of whose replicas have just restarted, looks like lost nodes. It stops, and keeps its data.

**Cost.** Abandoned nodes that had a leader in the last 30 s may run that long after they meet a recovered minority, where it was 6 s.

**Also.** The remaining side's `status` advised starting the stopped nodes with their directories, which they refuse. Its leader now notes which members answered from a later group, replicates that with their outage, and advises an empty directory.

**Tests.** `TestRestartDoesNotLetRecoveryOfMinorityPrevail`, `TestFormerLeaderDoesNotStopRecovery`, `TestLostNodesThatStartTogetherDoNotStopTheirRecovery`, `TestStatusDoesNotAdviseStartingSeparatedNodes`.

The age of the process was later [replaced by that of its leader](late-leader-stops-recovery.md).
