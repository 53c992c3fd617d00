# `GetMany` of a tag failed below its limit

**Found by** the core tester, a model, on real processes.

**How it showed.** One tag had 202 keys and 3.8 MB, of which 40% was edited, and its owner kept committing. Every `GetMany` failed: "exceed one reply, and changed in each of 16 passes".

**Cause.** A node ended an atomic reply after 4 MiB beyond its usual size, and counted stored bytes. Those of a delta record are its anchor and its delta.

**Fix.** A writer's delta record has at most twice the length of its value, so the node allows twice as much. Counting the values' own lengths would need a disk read before the reply is planned.

**Cost.** Such a reply can have 13 MiB instead of 9. A node or relay of 0.5 keeps the old limit.

**Elsewhere.** A batch and a standby's page count values before they are encoded. [A forced acquisition](../writer/forced-group-of-deltas-is-invalid.md) resolves its deltas.

**Test.** `TestReadOfATagBelowTheLimitSucceedsWhateverItsDeltas`, with the longest anchors and deltas.
