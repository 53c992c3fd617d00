# One write blocked every new key of its slot

Found by the tester of guards, a model.

**How it showed.** A credential for one prefix deleted a key under generation 2^64 - 1. After the purge, nobody could create a key in that slot, under any prefix.

**Cause.** A node took any generation at or above its promise, and a purge makes that the slot's floor.

**Fix.** An origin answers a write that is over 2^20 above its promise as preempted, so exhausting a slot takes 2^44 saved writes. Requiring equality was rejected: a voter outside
the quorum of phase 1 is behind, and must still take the write. A counter in the range of a recovery's copies is invalid, since it names a generation too.

**Cost.** An origin that is behind by more sends the writer back to phase 1.

**Test.** `TestNodeRefusesAVersionThatNoPhaseOneGranted`.
