# `WasFound` counted a cancelled put

**Found by** the tester of histories, a model.

**How it showed.** Two puts were coalesced, their write was lost, and the first was cancelled. Another writer created and deleted the key. The second put was then saved, with `WasFound` true.

**Cause.** The acknowledgement took every operation of the batch as applied, which placed the cancelled put after the other writer's delete.

**Fix.** A cancelled operation counts as not applied, since no reader can have seen its value. The exception is a hot key's put that had a record of its own, unless phase 1 has shown that this was not saved.

**Cost.** None.

**Test.** `TestCancelledPutLeavesNoValueForItsSuccessorToFind`.
