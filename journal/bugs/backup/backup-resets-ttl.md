# A backup restored whole TTLs

**Found by** the operator's tester, a model.

**How it showed.** Keys with 4 s left at the cut expired during a long export. All 2,000 were restored with their whole 30 s.

**Cause.** A page took its headers from the snapshot, but the remaining TTL from the live index. That answers with the whole TTL for an expiry that it no longer has.

**Fix.** The snapshot answers, as of its own instant. A preimage keeps the remaining TTL.

**Cost.** 8 bytes for each key that changes during an export.

**Test.** `TestSnapshotKeepsTheRemainingTTLOfItsInstant`.
