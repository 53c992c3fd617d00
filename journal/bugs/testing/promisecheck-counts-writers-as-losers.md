# promisecheck counted every writer of a key as a former owner

**Found by** the reviewer of the writer's fixes, a model, in the code.

**How it showed.** Five names that each put and deleted a key excused the refusal of any name, although O2 needs five that have lost it. A name that had only deleted its own key was excused too.

**Fix.** `findPossibleLosses` counts a name only if another name's acquisition or adoption can have replaced one of its records. An adopter counts too, since the history has no write for its resumptions.

**Test.** `TestOnlyLossesExplainTheRefusalOfAnAbsentKey`.
