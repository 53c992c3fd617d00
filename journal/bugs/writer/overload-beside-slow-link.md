# An overload saved under 75% of capacity beside a slow link (partly open)

**Found by** the review of tests, a model, with the overload seeds 1007 and 1109. All figures here are simulated; it was not run on real processes.

**How it showed.** Seeds 1000 to 1299 all passed by then, which proves nothing. So the hardware of those two ran with other seeds.
That of 1109, two disks with flushes of 400 ms, passed 12 of 12. That of 1007, one link of 10 Mbit/s beside two disks of 10 MiB/s, failed 8 of 32.

**Cause.** A node asks to be avoided when its disk is much slower than a neighbor's. Both nodes with slow disks did, so the writer chose only the third, whose link was saturated.
Its window was full and its latency 1 s, and writes waited for it while the other two were idle.

**Fix.** A voter that has asked to be avoided gets a request if the chosen one has a full window, unless it is clearly slower than that one. All 32 seeds pass, and a spike saves about 7,800 records/s where it saved 1,400 to 2,400.

**Failed attempt.** At first the chosen voter also had to be clearly slower. Then the hardware of seed 1004, two disks with flushes of 400 ms beside one of 4 MiB/s, failed 8 of 16 seeds:
its closed loop rose from 65 to 200 records/s, and its spike stayed at 80. With the present rule all 16 pass, and the spike saves over 2,000.

**Cost, and what is open.** Of seeds 1000 to 1299, 1018 now fails. Its hardware, one disk with flushes of 400 ms beside two links of 10 Mbit/s, with values of 1 MiB, failed 3 of 16 seeds before the fix and 6 after it.
The median of the quiet writer's worst latency there rose from 0.8 to 1.9 s, and the highest fell from 4.9 to 2.9 s. The cause was not traced. `TestSpikeWithLargeValuesOnTwoSlowLinksKeepsItsLimits` is expected to fail.

**Wrong guesses.** That the test's capacity, the best of two single seconds, was too high. And that the pause for a lagging voter cost the difference.

**Elsewhere.** A view leaves such a node only after the next voter has answered a probe with a recent barrier.

**Tests.** `TestNodesThatAskToBeAvoidedGetWritesIfTheThirdIsSlowerAndFull`, `TestSpikeSavesMostOfTheCapacityBesideASlowLink`, and `TestSpikeSavesMostOfTheCapacityOfTwoNodesWithSlowFlushes` for the other hardware.
