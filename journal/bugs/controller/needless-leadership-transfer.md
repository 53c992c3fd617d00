# The leader transferred its role for a voter that it reached

**Found by** the controller tester, a model, on real processes. It was a regression of [the transfer for a required voter](impaired-last-voter-gets-no-spare.md).

**How it showed.** A node restarted. When the two other voters of one of its ranges died later, the leadership moved, which restarted every lease.

**Cause.** `hasMissedAnnouncement` stays set once a node reconnects by itself, since a reporting node gets no announcement.

**Fix.** `listRequiredSilentNodes`, the only reader of that field, omits a node that reports to the leader.

**Test.** `TestLeadershipStaysIfTheRequiredVoterHasReconnected`.
