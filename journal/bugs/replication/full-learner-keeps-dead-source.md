# A full learner stayed with a dead source

**Found by** a developer, a model, in a simulated test of full nodes. It was not staged on real processes.

**How it showed.** A learner had caught up with a full disk, and its source died. It never applied the deletes that would have freed its space.

**Cause.** A full learner keeps a silent source between its reclaiming passes, since it sends no request then. But one that has caught up starts no pass: it waits for the reply to a pull.

**Fix.** Only a stream that waits for space keeps its source.

**Test.** `TestFullLearnerThatHasCaughtUpLeavesASilentSource`.
