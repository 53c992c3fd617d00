# Four causes of stalls in the simulator's run from seed 60,000,000

**Found by** the simulator at `18c7afe2`. None lost a write or gave a wrong answer.

## The simulated operator repeated a refused command

Seeds 60002749, 60004339 and 60005949. Two controller replicas of 3 exclude the third. One of the two is destroyed, and the other restarts.

**Cause.** The restarted replica waits for a witness, which the operator answered with the lossless `recover`. The cluster rightly refuses that, since only the lost partner could end the exclusion.
`ringkv status` prints `--accept-data-loss` after that refusal, as `TestPowerLossBesideAnExcludedReplicaNeedsANewIncarnation` shows. The operator read only the nodes' own lines.

**Fix.** After the refusal, it starts an incarnation under the conditions that it already had for a running replica: every partner agreed to the exclusion, and its disk is absent.
Escalating every refusal was rejected, since that would hide a needless one.

**Test.** `TestOperatorStartsAnIncarnationIfAReplicaRestartsWithoutItsQuorumPeer`.

## The simulated operator left an outdated directory in place

Seed 60027088. A node was restored to a directory whose disk ID the ring had already replaced, and a recovery gave it up before any leader had told it so. It stopped, and `status` asked for an empty directory.
The operator replaced only disks whose IDs a recovery had named. It now also replaces the one of a lost member that has stopped in an earlier incarnation.

**Test.** `TestOperatorReplacesTheOutdatedDiskOfALostMember`.

## A range waited for a node that could not reach the leader

Seed 60020327, a bug of the product. Of 3 nodes, both followers restart before they learn that A is promoted. The link between the other one, B, and the leader stays down.

**Cause.** A has no cursor in B's log, and must pull B before it votes. B serves such a pull in a new range epoch only after a leader has confirmed its disk.
The leader removed B, which needs A. `HasLostQuorum` was false, so the leader kept its role, and no write succeeded while the link was down.

**Fix.** The leader also transfers its role to a replica that reaches a silent holder if a voter hears that holder, and a voter of the range still distrusts its disk.
Serving the pull without the confirmation was rejected: B may have been rolled back to before a removal, and would revive purged keys.

**Test.** `TestRangeResumesIfARestartedHolderOfANewEpochIsCutOffFromTheLeader`, of whose 6 seeds 3 fail without the fix.

## The hold of a lagging node outlasts the simulator's wait for health

Seed 60022999, which **still fails**. A new leader [restarts the hold](../../decisions/lagging-voters.md) of 30 s, here 3 ms before the faults end. The simulator expects a healthy `status` within 30 s.
Every range has three voters meanwhile, and a replay with a longer limit passes every check. A second demotion, with its hold of 60 s, would fail in the same way.
Either the hold or that expectation must change, and neither has.
