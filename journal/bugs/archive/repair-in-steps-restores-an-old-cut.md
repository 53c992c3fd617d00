# During a repair in steps, the latest cut was the one before the damage

**Found by** the tester of the archive's fixes, a model. No release had it.

**How it showed.** A bucket lost one object. Once the new base had its first step, `archive status` exited with 0, and `restore --time latest` rolled a player back to the cut before that object, although the player's newest keys were intact.

**Cause.** `Cut.LastComplete` named the last intact cut, and readers took it for the last complete one. The status dropped its damage at any cut whose own objects were intact, also at a step.

**Fix.** `LastComplete` names the cut before the steps, damaged or not. A restore selects that one, also for a time within the steps of a finished repair, and fails if it needs the lost object. The publisher finds the intact cut by itself, and only a complete cut ends the damage of the status.

**Cost.** A restore that needs the lost object fails until the repair is complete, unless it names an earlier time.

**Test.** `TestRepairInStepsSelectsNoCutBeforeTheDamage`. On real processes the status now exits with 1, and the player gets the newest value.
