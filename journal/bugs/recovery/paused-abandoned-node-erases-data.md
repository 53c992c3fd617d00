# A paused node that `recover` had given up erased its data

**Found by** the tester of moves, a model, on real processes.

**How it showed.** A node was paused, a neighbor died, and `recover --accept-data-loss` gave both up under the same leader. The node resumed, discarded its data and rejoined, where it should exit and keep it.
With both neighbors dead, that erased the only running copy of up to 192 of 1,000 keys.

**Cause.** The leader sent the new ring on the node's open session, and checks for a conflict only when a heartbeat arrives. The node took the ring's mark for an abandoned disk for the ID of a successor, which proves a rollback.

**Fix.** The node handles that reply as a conflict: it ends the session, and the next one stops it. The other two ways to give up a disk compare log positions, and no disk IDs of the ring.

**Wrong guess.** My first test paused the node for 15 s, and passed without the fix: the simulator then runs the link's timeout before it delivers the reply.

**Test.** `TestPausedNodeThatWasAbandonedKeepsItsData`.
