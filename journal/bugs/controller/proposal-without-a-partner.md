# An exclusion that no partner accepted stopped the controller (partly open)

**Found by** the tester of exclusions, a model, on real processes. All three cases came with [the previous fix](running-partner-hides-rollback.md). None lost data.

| how it showed | cause | test |
|---|---|---|
| A link of the leader failed, the leader stopped, and its other follower left. The restarted node ignored the new leader permanently | That follower heard the third replica, so it never accepted. Only the excluded replica could then send the change of the group | `TestFailedLinkStartsNoExclusion`, `TestExclusionEndsAfterItsQuorumPeerHasLeft` |
| A leader was paused for 7 s, and one follower died. The other two had no leader | The leader counted its own pause as silence, and took the dead follower's queued envelopes as a sign of life | `TestResumedLeaderExcludesNoLiveReplica` |
| After the override, an outdated replica started before an intact one. `status` asked for `recover` | An unverified replica became the partner | `TestOverrideTakesNoUnverifiedReplicaAsItsQuorumPeer` |

**Common cause.** A proposal binds its proposer, which cannot know whether a partner has accepted. Any replica that was heard became a partner.

**Fix.**

- Each envelope carries an offer: the replicas that its sender would now agree to exclude. A proposal needs the same offer from every partner, received when the others already seemed dead. Offers only restrict when an exclusion starts, which safety does not depend on.
- The leader's own pause is no silence.
- An adopted ring that lacks a partner is a committed change of the group, and ends the exclusion. `Controllers` counts only from the second version after the applied one, since the first may predate the partner's addition.

**Cost.** An exclusion starts up to a third of a second later, or two thirds with 5 replicas. An offer is an exclusion with the number zero, which `ec3363c` ignores and never sends, so it is not proposed as a partner.

## Open

- A partner that fails between its last offer and its acceptance still leaves a binding proposal. For the proposer, that is a partner whose acceptance was lost.
- Of 5 replicas, a restarted one needs three witnesses unless it has an exclusion in force. `TestExcludedReplicaOfFiveReturnsAfterAThirdHasDied` and `TestReplicaOfFiveRestartsAfterABriefReturnOfAnExcludedOne` are the expected failures. No fix was tried.
- An exposed copy at the partner's address needs `recover`, also if the waiting replica has restarted. The original may run behind a partition, and sees neither event: that is history 3 of the previous fix.
  `TestRestoredDirectoryFormsNoQuorumWithAStaleNode` reached this case only on a slow machine, and failed. It now also forces it.

## Fault tests

They had run `recover` for any exclusion with an absent partner, which hid these bugs. They now need a partner that agreed and lost its disk, and check a dry run and the reply.
`promisecheck` cannot see the agreement. The directed tests also run without exclusions, where they must heal by themselves. `TestRandomRestores` is the tester's check of epochs after random rollbacks.
