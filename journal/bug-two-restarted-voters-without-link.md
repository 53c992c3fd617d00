# Two restarted voters wait for their link (open)

**Found by** the simulator, in one of 100,000 seeds. It was not tried on real processes.

**How it shows.** A range has two voters and a learner. All three restart, and the link between the voters stays down. The range saves no write until it is repaired.

**Cause.** Each voter must first fetch the other's writes. It can do that through a third voter, but not through a learner.

**Not fixed.** No fix was tried.

**Test.** `TestTwoRestartedVotersResumeWithoutTheirLink`, expected to fail.
