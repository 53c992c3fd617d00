# A busy group on a voter without proposals, and a tenfold join (not reproduced)

**Recorded by** a review of atomic commits, and by the simulation of a thousand machines. A developer, a model, tried both on real processes on one loaded machine.

**A group that commits faster than a pull's round trip** was thought to stay incomplete on a voter that gets no proposals. One group of four keys committed 540 to 1,060 times a second on three nodes, and each pair of them was cut in turn for 8 s.
Three readers saw no partial commit, and a lag of at most 0.08 s. `verify` found the replicas identical. The controller removes one end of a cut link after about 3 s, which bounds that state.
A pull's round trip on one machine is shorter than a commit, and this kernel cannot add delay, so the race itself may not have occurred.

**900 nodes that join 100** had not settled after 3 simulated minutes. 54 real nodes that joined 6 with 20,000 keys settled in 32 s, with no failed write and a lag of at most 0.66 s.
One machine cannot run a thousand. The simulated join was slow, and no run has shown it to stop.
