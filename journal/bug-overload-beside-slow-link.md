# An overload saves under 75% of capacity beside a slow link (open)

**Found by** the review of tests, a model, with the overload seeds 1007 and 1109. All figures here are simulated.

**How it shows.** Seeds 1000 to 1299 all pass by now, which proves nothing. So the hardware of those two ran with 12 seeds each.
That of 1109, two disks with flushes of 400 ms, passed all. That of 1007, one link of 10 Mbit/s beside two disks of 10 MiB/s, failed 3, with 72 to 74%. Another seed saved 68%.

**Cause.** Not found. The rate there swings between 500 and 6,000 records/s from one half second to the next, in a closed loop too, and the capacity is the best of two single seconds.

**Tests.** `TestSpikeSavesMostOfTheCapacityBesideASlowLink` runs seeds until one fails, and is expected to fail. `TestSpikeSavesMostOfTheCapacityOfTwoNodesWithSlowFlushes` has the other hardware.
