# A deposed leader confirmed renewals, and its successor fenced the writers

**Found by** the core tester, a model. With 4 nodes split into halves for 5 s, up to 100 of 100 live writers with leases of 2 s were fenced. With the leader alone cut off, 4 to 7 of 50 were, if they renewed by single commands, as clients of 0.5 do.

**Cause.** Raft ends the term of a leader seconds after its successor is elected, and a client repeats no renewal that got `StatusOK`. Batched renewals were refused once under half of the members reported, which both halves of an even split satisfy. Single renewals had no check.

**Fix.** Both paths answer `StatusOK` only while a majority of the replicas has answered the leader within the time after which a follower campaigns. A closed connection to a follower cancels its answer, since that follower campaigns early.
The check of the members is deleted: they elect nobody, and they count as reporting for 2 s. The renewal itself still counts at a leader that refuses it.
A leader of 0.5 has no such check, so a client of 0.6 never starts two consecutive single renewals at the same node.

**Cost.** While the leader hears no majority for over 1 s, as with flushes of that length, clients repeat their renewals as in an election. A client of 0.5 can still be fenced beside a deposed leader of 0.5.

**Tests.** `TestDeposedLeaderConfirmsNoRenewal` and `TestConsecutiveSingleRenewalsGoToDifferentNodes`.

**A remainder,** found by the tester of this fix, a model. An even split still fenced about 1 in 500 writers, since a renewal that had tried every node then chose at random. It now begins a new round of the nodes.
With the tester's patch of the same rule, 16 splits of 300 clients fenced none, against 8. The test is `TestRefusedRenewalsKeepReachingEveryNode`.
