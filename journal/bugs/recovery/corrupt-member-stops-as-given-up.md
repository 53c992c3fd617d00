# One bad block stopped a member, or erased a lost directory

**Found by** the tester of the recovery's fixes, a model.

**Symptom.** Long after a lossy recovery, a member at a once lost address got one bad block in its checkpoint, and stopped as "given up". The [earlier fix](corrupt-lost-directory-is-erased.md) had introduced that.
After a lossless recovery and `leave`, a lost directory with the same block joined as a new node, and was erased.

**Cause.** That block has both the admission and the ring, so the leader judged by the address alone. For a node that had left, it did so only after a lossy recovery.

**Fix.** 24 bits of every disk ID come from a hash of the salt in the `format` file, which has two copies. A sender whose ID shares them with the member's is that member's directory, and rejoins.
A directory with keys and no admission, at a lost address that no member has, stops after either kind of recovery.

**Rejected.** The admission in the `format` file: a node that is rolled back to 0.5 would take the changed blocks for corruption.

**Cost.** Two IDs of one directory have 39 random bits, not 63. One in 2^24 lost directories with that block, at a member's address, passes for the member.

**Open.** An ID that 0.5 has drawn is wholly random, so such a member still stops, and needs an empty directory. `status` calls it down, and only its log has the remedy.

**Tests.** `TestMemberThatHasLostItsAdmissionIsKnownByItsDirectory`, `TestNewDiskIDKeepsTheIdentityOfItsDirectory`, `TestDirectoryThatHasLostItsAdmissionIsRetiredOnlyIfItHasKeys`.
