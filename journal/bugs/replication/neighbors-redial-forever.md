# Two neighbors closed each other's connections for good

**Found by** the core's tester, a model.

**How it showed.** With 50 ms or more between nodes, a restarted node had no stable link 30 s later. After a second failure the range saved almost nothing.

**Cause.** If both had dialed, the higher ID kept its own connection only for 200 ms, so that a stuck dial cannot block a working one. A hello that took longer made each side give up its own for the other's.

**Fix.** After the higher ID has given up a dial, it keeps its next ones for 2 s.

**Rejected.** Always keeping it would delay every link after a partition, whose dials wait in the kernel's backoff.

**Cost.** On such a network the first attempt still fails, which takes one more dial.

**Test.** `TestSimultaneousDialsEndInOneLinkOnASlowNetwork`.
