# One bad block stopped a member, or erased a lost directory (partly open)

**Found by** the tester of the recovery's fixes, a model.

**Symptom.** Long after a lossy recovery, a member at a once lost address got one bad block in its checkpoint, and stopped as "given up". The [earlier fix](corrupt-lost-directory-is-erased.md) had introduced that.
After a lossless recovery and `leave`, a lost directory with the same block joined as a new node, and was erased.

**Cause.** That block has both the admission and the ring, so the leader judged by the address alone. For a node that had left, it did so only after a lossy recovery.

**Fix, in part.** A lost directory whose node has left now stops, by its address.

**A failed attempt,** ceb9825e. 24 bits of every disk ID came from the salt in the `format` file, and a sender that shared them with the member rejoined. A snapshot has the salt of its original.
So the next tester, a model, recovered onto a snapshot, and returned the original with that bad block: it was erased, with the only copy of 200 keys.
Comparing with the retired IDs too would miss those that 0.5 has drawn. The attempt was removed, since a member that stops loses nothing.

**Open.** The member still stops, and `status` calls it down. Its admission must survive a bad block. The `format` file was rejected for that: a node that is rolled back to 0.5 would take the changed blocks for corruption.

**Tests.** `TestDirectoryThatHasLostItsAdmissionIsRetiredOnlyIfItHasKeys`, which requires the stop of such a sender. `TestMemberThatHasLostItsAdmissionAndItsRingRejoins` is expected to fail.
