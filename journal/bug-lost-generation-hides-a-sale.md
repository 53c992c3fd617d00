# A generation that a recovery lost hides a later sale (open)

**Found by** the tester of reopenings and recoveries, a model, on real processes. `544aa63` has it too.

**How it shows.** `recover` loses a write in which the owner raised its key's generation: an `Acquire`, a delete and a put, a put after a reopening, or a move away and back. The key survives at 1.1.
A buyer then takes it by force, at 10001.1, and deletes it. The first writer's `Put` creates it again.

**Cause.** [After a recovery](bug-recovery-drops-claims.md), `allowRemoval` makes the claim refuse from the lost generation plus `DisplacementGap`. The sale is at the surviving generation plus that gap, which is less.

**Not fixed.** A new incarnation could lower `foreignGeneration` to at most 1 + `DisplacementGap`, also in snapshots. That refuses more lost keys in slots with a sale. It was not tried.

**Test.** `TestSoldKeyIsRefusedAfterARecoveryLostItsGeneration`, expected to fail.
