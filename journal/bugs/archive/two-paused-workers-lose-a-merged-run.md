# Two paused workers lost a merged run and its inputs

**Found by** a model, by reading the [repair's hold](paused-repair-deletes-a-merged-run.md). The test then showed it, in three orders.

**How it showed.** One worker paused before it deleted a damaged run, and another after it had decided to thin. A third merged the run again. The late delete removed that, and the late horizon its inputs: "no run has cut 4".

**Cause.** Thinning read the run, then the holds, and then raised its horizon. A whole repair could fall into either gap.

**Fix.** Thinning and expiry store an announcement, read the holds, read the replacing runs again, and only then raise the horizon. A repair treats an announced horizon as risen. So one of the two always sees the other.

**Cost.** Five more requests, and one for each run, whenever a horizon rises. Damage that is found between an announcement and its horizon needs a new base, as it does a moment later. A worker of 0.5 announces nothing, and ignores the object.

**Test.** `TestTwoPausedWorkersDeleteNoRunWhoseInputsAreGone`.
