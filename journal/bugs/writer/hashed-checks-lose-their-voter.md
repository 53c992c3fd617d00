# Expired keys were refused after the only upgraded voter stopped

**Found by** the writer tester, a model, on real processes. [Checks by hash](expiry-checks-keep-evicted-keys.md) caused it, and no release has it.

**How it showed.** Two of three nodes ran `544aa63`, and the third stopped for 35 s or was rolled back. A connected writer then got `ErrNotOwner` for 2,726 of 2,820 evicted keys that had expired.

**Cause.** A check dropped its key if any voter had format version 4. The other voters cannot read by hash, so the writer missed the tombstones.

**Fix.** A check keeps its key while any connected voter has an earlier format version. Both cases pass on real processes.

**Cost.** Until all voters of a range are upgraded, a writer keeps its evicted keys with a TTL in memory.

**What remains.** A check that has dropped its key still needs a voter with format version 4. It lacks one if the older voters were disconnected at the eviction, and only they run at the expiry.

**Test.** `TestChecksOfEvictedKeysKeepTheirKeysOnlyForOlderVoters`.
