# Tombstones fill a view that has few keys (open)

**Found by** the tester of clients and connectors, a model.

**How it showed.** A view of 1 MB watched a prefix with 1,000 live keys, 278 KB, and 1,000 deletes a second. At least 163 of 200 further watches failed with `ErrViewFull`. With 4,000 deletes a second, a pause of 5 s evicted the prefix.

**Cause.** A view drops tombstones early only while it is above `MaxBytes`, so it stays at that limit, and a new watch finds no room. A catch-up keeps all its tombstones until the partition is verified. A first load also gets the nodes' unpurged tombstones.

**Not fixed.** Tombstones should yield before a watch is refused or evicted.

**Test.** `TestTombstonesTakeNoRoomFromANewWatch` is expected to fail. No test shows the eviction.
