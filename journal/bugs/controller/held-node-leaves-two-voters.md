# A held node that was current left its ranges with two voters

**Found by** the tester of admission, a model, before the release. One of 4 nodes was paused twice, and a copy took 20 s. A kill, pause or graceful restart of a neighbor then stopped writes for 3.5 to 4.2 s, against 0.3 s before the hold covered outages.

**Cause.** The hold kept the node a learner, whether or not a spare could vote. It joined again only when the neighbor counted as down, after 3.3 s.

**Fix.** A node that is held for outages is an interim voter once it has caught up. A range with a held voter counts as degraded, so it gets and keeps a spare, which takes the vote by a swap.
If the node lags for 3 s as an interim voter, it is a learner for the rest of the hold. A new leader does not know the cause of a hold, and treats a held node that votes as an interim voter.

| option | why not |
|---|---|
| Join as soon as a voter is suspected | A paused voter is suspected only after 2 s |
| Remove the held voter when the spare has caught up, and then add the spare | It passes through two voters. Both learners then catch up in the new epoch, and the held one may win again |
| Interim votes for a node that is held for lag | After a neighbor's death, the removal would wait for the slow node's full pull. That case stays a known issue |

The slowest put after the fault was 0.28 s for a kill, 0.28 s for a pause and 0.36 s for a restart, in one run each on a busy machine. In the simulator it fell from 4.2 s to under 0.2 s.

**Cost.** Until its spares vote, a held node loses and regains its votes at each outage. Its ranges have two voters for 1 s after each, or until it has caught up. A spare that finishes in that time needs no swap, so small ranges get no further ring versions.

**Tests.** `TestNeighborOfACurrentHeldNodeCanFailBeforeTheSparesVote`, `TestHeldNodeVotesUntilSwapsReplaceIt`, `TestHeldNodeThatLagsAsAVoterStaysALearner`. `TestDemotionsForLagAmongFailuresLoseNoWrite` draws interim voters too.
