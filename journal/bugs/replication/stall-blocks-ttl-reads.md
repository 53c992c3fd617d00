# A short stall blocked all TTL reads for a whole pass

**Found by** the tester of restarts, a model. A regression of [the fix for long TTLs](restarted-voter-serves-long-ttl.md).

**How it showed.** With 2.4 million TTLs and a few writes, the network dropped all packets for 2 s. `SET` resumed after 1.2 s, and `PTTL` after 11.5 s, with `UNAVAILABLE`.

**Cause.** All voters had lagged. Once any TTL had begun since, each refused every TTL of the range until its paced pass had ended.

**Fix.** A voter refuses only a TTL that it counts from a time within its lag. That time is the deadline less the TTL, so nothing new is stored.
The lag ends when the full pulls of all sources are recent, since one of them may have lagged too. A refused read or cut also ends the pacing of that pass.

**Cost.** A cut still waits for the pass. So does a TTL that began within the lag of every voter, or after it while a voter is down. That pass competes with writes.

**Tests.** `TestLagBlocksOnlyTheTTLsThatBeganDuringIt`, `TestSecondLagBlocksTheTTLsThatBeganDuringIt`, `TestLagEndsOnlyWithAFullPullOfEverySource`, `TestRefusedTTLEndsThePacingOfOnePassAfterALag`.
On real processes, `PTTL` of an old, a new and a rewritten key paused for at most 1.5 s in two outages, as `SET` did.
