# A short stall of one relay delayed the clients of the others (partly open)

**Found by** a developer, a model, in a run of a quarter of the target, and then in the simulator.

**How it showed.** With no fault, the visible p99 was 373 to 1,204 ms and the lag reached 5.6 s. A rack's loss cost 6.9 s. On one machine, a relay's pause of 150 ms cost 290 to 3,800 ms.

**Cause.** A client left a relay after 60 ms of silence with all its views, whatever they held. The next relay handled each request as it read it, so the keys of 15 clients were one batch of its loop.
Its own clients then left it too. Each moved client also made it scan its whole history twice for each range.

**Attempts.** A fixed slice for the requests starved them beside the comparisons. Keeping first loads out of the history gained nothing. [The decision](../../decisions/view-moves.md) has the runs.

**Fix.** Requests to nodes change their relay as soon as before. Views wait for as long as their reload would take, up to 400 ms. A relay takes requests in slices, from each client in turn, and a replay visits only its own slots.

**Cost.** The views of a relay that has died silently, or is cut off, wait up to 340 ms longer. So the pause and the partition of `relay/faults.json` miss their goal of 200 ms. A client probes two relays for up to 2 minutes after a stall.

**What remains.** After a relay's silent death the moved views lag by over 1 s on slow CPUs: `TestClientsOfADeadRelayAreCurrentWithinOneSecond`. A standby that cached all their keys would avoid the load, at twice the records from the nodes.

**Tests.** `TestStallOfARelayDelaysTheClientsOfAnotherByLessThanItsDuration`, `TestClientsOfADeadRelayMoveInTimeAndLoadInSlices`.
