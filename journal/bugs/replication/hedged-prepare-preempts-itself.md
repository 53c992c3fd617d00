# A writer's hedges preempted each other

**Found by** `TestRecoveriesOfALargeValueAndItsWriterDoNotPreemptEachOther`, once a new timer had changed what its seeds do. Before that, 9 of 100 other seeds failed it.

**How it showed.** After the network had become slower, one put took up to 12 s of simulated time, with two healthy voters. It was not tried on real processes.

**Cause.** The hedge delay of phase 1 was shorter than a round trip, so each hedge preempted its original, or the write that followed it.
Only successful requests measure the latency, so the delay did not adapt.

**Fix.** After a preemption, the delay doubles with each failure of the batch, up to 1 s. None of 300 seeds fails.

**Cost.** A phase 1 that follows a preemption leaves a silent node later.

**Test.** The one above.
