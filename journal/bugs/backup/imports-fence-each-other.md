# Two imports fenced each other

**Found by** the project's own review, and shown on real processes by the tester of known wrong answers, a model.

**How it showed.** In 20 of 20 pairs of `import --released`, one was fenced, mostly after a part of its keys.

**Cause.** Both wrote as `ringkv-import`, and both passed the check for another import before either had opened that name.

**Fix.** Each import has a random suffix. A key that an interrupted import left under such a name is taken without `--force`, unless that import still runs.
A `writer` credential that lists only `ringkv-import` keeps that name and the check.

**Rejected.** The name as a lock, with `IfEpoch`: a tool's epoch counts as no successor, so both opens would succeed.

**Cost.** Each import leaves one closed name in the controller's table, until it is evicted.

**Test.** `TestReleasedImportsDoNotFenceEachOther`.
