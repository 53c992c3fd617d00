# A corrupt value blocked a range whose two other voters died in turn

**Found by** the tester of restarts, a model, on real processes.

**How it showed.** Two voters died for good, 8 s apart, and the survivor had one corrupt value. No learner caught up, and `recover` said that no range needed recovery.

**Cause.** The second dead node was still a voter, so the survivor was no [sole voter](../recovery/corrupt-value-blocks-recover.md), and listed no unreadable key.
And a range with one running voter of two did not count as lost, since a learner normally restores its quorum.

**Fix.** One of two voters also lists its unreadable keys while the other is unreachable, and `status` reports them. `recover` then restarts the range from the survivor, and abandons the dead voter.
Only the resulting sole voter deletes a key, once the learners have asked for it again. No message changed.

**Rejected on paper.** Deleting without abandoning the dead voter: it could return with the intact value, which the tombstone would destroy.

**Cost.** A node reports one count for all its ranges, so `recover` gives up the down partner of each of its ranges with two voters. The dry run lists them.
If the controller has lost its majority too, the first `recover` restarts only that, and `status` asks for a second.

**Tests.** `TestLastLiveVoterOfTwoListsItsUnreadableKey`, `TestRecoveryAbandonsTheDownVoterOfTwoOnlyForAnUnreadableKey`.
On real clusters of 5 and 7 nodes, `recover` deleted only that key of 2,000. When the second voter returned instead, no key was lost.
