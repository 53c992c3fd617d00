# A polled client's view took seconds to follow a change of relay

**Found by** two testers of the clients, models, as a lead: a commit of a polled C client waited for 8 to 17 s, five times.

**How it showed.** The client was polled every 100 ms and watched 10,000 keys. Its relay died, or a credential changed.

**Cause.** A trace of its messages showed that the write was saved within 300 ms. Its result waited until the view had it, and the view was comparing its keys with
the next relay's. That takes many round trips, and a parked client makes one in a tick. A first load has a blocking call, which keeps the loop running; a reconcile has none.

**Wrong guesses.** The change that keeps a backlog of writes running, and a client that moves between relays because its probes wait for polls. The trace showed neither.

**Fix.** A view keeps the loop from parking while one of its streams reconciles. The cost is the wake-ups of an unpolled client for that time, which at a site that is cut off can be the whole outage.

On real processes, with the same seed of faults for 70 s and one run each, the slowest write took 1.0 s instead of 14.6 s.

**Test.** `TestPolledViewReconcilesBetweenTicks`: 0.34 s in the simulator, and 0.93 s without the fix.
