# Nodes that change their addresses together need `--moved-from` (a limit)

What this file calls open is now a stated limit. [limits.md](../../decisions/limits.md) has the proof and today's tests.

**Found by** the author of [the fix of which it is the cost](snapshots-form-second-cluster.md), a model.

**How it shows.** Two voters of a range or most controller replicas restart on new addresses, or one node of 3 does beside a dead one. They wait, and writes stop, until they get the flag. The manual of `544aa63` promised a move with no flag.

**Cause.** A node on a new address starts only beside a majority that has not moved.

**Why it is open.** Moved volumes see the same disks and replies as snapshots whose originals start later, and those would form a second cluster. [A fingerprint of the files](copy-starts-with-original.md) failed to tell them apart.

**Test.** `TestNodesMoveTogetherWithoutAFlag` is expected to fail.
