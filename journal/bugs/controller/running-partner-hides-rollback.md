# A partner that kept running attested to a restored disk (partly a limit)

What this file calls open is now a stated limit. [limits.md](../../decisions/limits.md) has the proof and today's tests.

**Found by** the tester of attestations, a model, on real processes. `544aa63` has no exclusions, and passes this case.

**How it showed.** A and B exclude C, and A's directory is copied. B is cut off. A and C go on by the override, save 200 writes, and stop. A is restored, and the partition ends.
All 200 reads were old, and an epoch repeated. An empty node at B's address instead of the override repeated an epoch too.

**Cause.** Both ended A's exclusion without B. So could an outdated copy of B's directory, which withdrew before A had exposed it. [The previous fix](exclusion-outlives-full-stop.md) distrusts only a B that has restarted.

**Fix.** Only a partner's durable withdrawal, or a committed change of the group, ends an exclusion. Only a verified replica starts a withdrawal.
So while B keeps the exclusion, A has not worked with C.

**Cost.** If B loses its disk or its machine while C is excluded, C's return no longer restores the controller, even with the override. `status` asks for `recover`.
On real processes that took 2 s, restarted no range, and kept 200 of 200 values. `TestExcludedReplicaReturnsAfterASecondOneHasLostItsDisk` is the expected failure.
The operators of the simulator and of `TestRandomFaults` now follow that advice, but only if the partners' disks are absent and no range needs a restart.

## Why that cost is necessary

C is excluded and absent at the start of each history.

| history | events | required |
|---|---|---|
| 1 | A's machine is off for a time, and A starts on its intact disk | A and B go on: a restart beside a removed node must not wait |
| 2 | B's machine fails. An empty node takes its address, and C returns | |
| 3 | B is cut off. An empty node takes its address, and C returns. Later both stop, A starts on a copy from before the partition, and B is reconnected | No old value |

For A and C, the first half of 3 is history 2. For B and the restored A, all of 3 is history 1: the same disks, messages and times.
So if A and C go on in 2, both pairs go on in 3, and the second lacks the writes of the first.

**Rejected on paper.** A time limit on B's attestation makes 1 wait after a longer outage, and 2 for the limit. Attesting only while A's address refuses connections makes a reboot wait, and a rejecting firewall defeats it.

## Open: what no rule can prevent

The same argument holds for anything that lets A and C go on without B's process, since B cannot see it. Two such steps must stay possible:

- `recover --accept-data-loss`, which declares B lost. `TestPartnerThatARecoveryGaveUpHidesNoRollback` is the expected failure.
- A withdrawal by a current copy of B's directory, which for A and C is a restart of B.

Either gives old values only if B's process has kept running, A is then restored, and those two meet while C is absent. Stopping B's process prevents it, since a restarted B does not attest.
The rule also relies on B's disk keeping a withdrawal that no Raft write has followed.

## Two waits that the same tester found

No exclusion existed yet in either. When one starts affects only availability.

- **Beside two silent nodes of four,** the silent replica kept its ranges. The leader now also proposes an exclusion after 6 s of silence, instead of `--replace-after`.
- **Just after the override.** A replica now proposes at once to exclude those that the override has skipped.

**Tests.** `TestPartitionedQuorumPeerHidesNoRollback`, `TestOtherDirectoryAtTheQuorumPeersAddressEndsNoExclusion`, `TestReplicaRestartsBesideTwoSilentNodesOfFour` and `TestReplicaRestartsJustAfterTheOverride`.
