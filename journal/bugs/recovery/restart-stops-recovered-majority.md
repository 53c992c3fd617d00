# One restart made the recovered side exit, although it had most members

**Found by** the controller tester, a model, on real processes.

**Symptom.** The recovered side had 3 of 5 members. One was restarting when the partition ended. That side exited for good, and 100 acknowledged writes read as old.

**Cause.** The leader counted the members that reported at that instant.

**Fix.** It counts those that have been up on its side within the 30 s that the other side also gets. Abandoned disks, and members that answer from the earlier group, do not count.
A leader with that majority also stops the other side at the first answer. The delay of 3 s now precedes only the stop of its own side.

**Rejected.** Waiting for the member to return. Both sides would serve for up to 30 s.

**What remains.** Abandoned nodes with a leader serve until the next probe reaches them. With `--replace-after` under 30 s, that is the period, since a new leader knows no longer outage.

**Tests.** `TestRecoveredMajorityPrevailsDuringRestart`, `TestMembersThatStayDownDoNotCountForRecoveredSide`.
