# A client's writers past 4,096 were listed as idle

**Found by** the operator's tester, a model.

**How it showed.** With 4,200 names on one agent, `writer list` called 104 idle, and `put` fenced one without `--force`.

**Cause.** A node tracked at most 4,096 names for each connection, and ignored the rest.

**Fix.** The bound is 524,288 for the whole node, several times the names that the controller can hold open. It is also lower than the old worst case.

**Test.** `TestOneConnectionListsAsManyWritersAsCanBeOpen`.
