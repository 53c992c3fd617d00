# A base dropped the retained tombstones

**Found by** the tester of the writer's fixes, a model, on real processes.

**How it showed.** A key was sold and deleted, the archive stored a base, and a standby was then formed and promoted. The seller's plain `Put` created the key, four minutes after its delete.

**Cause.** The merge of a base kept no tombstone, and a first copy starts at the newest base.

**Fix.** A base keeps the tombstones with former owners of its last hour. Each has its remaining retention in the TTL field, which other tombstones leave zero, and which a merge already runs down.
Without that, bases that are under an hour apart would pass a tombstone on forever. Readers get no TTL on a tombstone. 0.5 skips the tombstones of a state, by its code.

**Cost.** A base is larger by those tombstones.

**Not covered.** A base that a worker of 0.5 has merged has none.

**Test.** `TestBasesKeepATombstoneOnlyWithinItsRetention`.
