# A recovered range ignored new nodes

**Found by** the second operator-tools tester, a model, on real processes. Commit `544aa63` has it too.

**Symptom.** Two nodes of three were lost and recovered, and new nodes joined at other addresses. About a third of the slots kept one voter and refused writes: for `--replace-after` with two new nodes, and with no end in sight with one.

**Cause.** The recovery replaced its lost nodes once, and only as far as three planned nodes remained. Later plans gave the abandoned nodes arcs, and counted them toward the 40% of silent nodes that block a replacement.

**Fix.** Every decision replaces abandoned nodes as soon as enough others are planned. They do not count as silent, since their disks cannot return.

**Test.** `TestNewNodesTakeTheArcsOfAbandonedOnesAtOnce`.
