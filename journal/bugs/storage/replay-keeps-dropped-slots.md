# A restart after a handoff enlarged the index

**Found by** the operator tester, a model, on real processes.

**How it showed.** After three nodes had grown to seven, a restart raised a node's index from 25% to 35% of its limit.

**Cause.** Only the sweep of hidden cells released a slot. A replay removes the cells of a dropped span directly, and so does a running node for keys with a pending record.

**Fix.** Dropping a span releases the slots that are empty already. It has no cost.

**Test.** `TestDropSpanFreesSlotsOfPendingKeysAndDuringReplay`.
