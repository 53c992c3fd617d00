# With two voters, `recover` kept an old snapshot

**Found by** the tester of recoveries, a model, on real processes. `544aa63` has it too.

**How it showed.** One of two voters was lost, and the other returned on a snapshot. `recover` named no loss, and a learner erased 500 saved keys.

**Cause.** One running voter of two counted as enough, so the range was not restarted, and nothing compared its log with the learner's cursor.

**Fix.** A voter that a cursor exposes as rolled back counts toward no quorum. A range also restarts, and names the possible loss, if its last voter is unverified and the recovery gives up the other's disk.

**Cost.** That second case starts a new incarnation although the disk may be intact.

**Tests.** `TestRecoveryChecksTheLastOfTwoVoters` and `TestRecoveryNamesAnUnverifiedVoterWhosePartnerItGivesUp`.

**The simulator's operator.** It declined any recovery of an exclusion that restarts a range, so about one seed in 5,000 then ended without a leader.
It now accepts a restart from the waiting node's own unverified disk. My first version thereby exempted those ranges from the checks, as a reviewer showed with a mutation. They are now checked.
