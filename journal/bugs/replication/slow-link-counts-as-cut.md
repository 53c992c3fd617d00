# A restarted node stayed down behind a slow link

**Found by** the tester of the controller, a model, on real processes.

**How it showed.** With 160 ms each way, `status` called a restarted node cut off for over 30 s, and a second failure stopped all writes.

**Cause.** Only an answered probe ends that state. A probe takes three round trips, and had 1 s.

**Fix.** The probe of a node that is already unreachable has 3 s, which allows for under 500 ms each way.

**Cost.** The end of a partition that drops packets can be noticed up to 2 s later.

**Test.** `TestRestartedNodeVotesAgainOverASlowLink`.
