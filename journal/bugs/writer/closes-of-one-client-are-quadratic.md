# The close of a client with thousands of writers let their leases lapse

**Found by** the lease tester, a model: `Client.Close` of 12,000 writers with leases of 2 s returned nil after 5 to 8 s, and thousands of the names were lapsed instead of closed.

**Cause.** Each close searched all open commands and all unanswered closes of the client, which kept its loop from the renewals.

**Fix.** Commands are indexed by their owner, and withdrawals by name and kind.

**Cost.** A map entry for each.

**Test.** None of its own, since only a timing shows it. In two alternating runs of the tester's program, 1,264 and 1,723 names lapsed before. None does now, and the close takes 1.3 s.
