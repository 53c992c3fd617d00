# The seal of a finished recovery refused the next lossless one

**Found by** the simulator, with `-relays` at seed 406 of `d3a685dc`.

**Trace.** `recover --accept-data-loss` sealed three survivors. The new leader found one of their disks rolled back before that node had the new ring. It took a new disk ID, which the leader could not admit while a range needed the old one.
So it got no ring, and stayed sealed. `recover --disks-not-restored`, which retires the old disk, was refused because of that seal.

**Cause.** The refusal is meant for a recovery that has sealed nodes and formed no incarnation. It asked whether the node's own ring had reached the seal.

**Fix.** It asks whether the newest ring of any survivor has. The seed passes with that one line on `d3a685dc`.

**Test.** `TestLosslessRecoveryFollowsOneWhoseRingASurvivorLacks`.
