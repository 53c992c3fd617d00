# The archive dropped the empty key

**Found by** the tester of other systems' bug reports, a model.

**How it showed.** A standby lacked the key `""`, and after a merge a restore deleted it from the primary.

**Cause.** A merge remembered the last key to skip its older entries, and started with `""`.

**Fix.** It starts at a slot that no key has. The file writer starts at slot 0 and `""`, which is no key's position, since that key is in another slot. There is no cost. A key that 0.5 has merged away returns with its next write, or a resync.

**Test.** `TestEveryReportedPointRestoresExactlyUnderBucketFaults` has that key.
