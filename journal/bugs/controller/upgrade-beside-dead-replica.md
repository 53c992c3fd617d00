# An upgrade beside a dead controller replica stops all writes (open)

**Found by** the tester of exclusions, a model, on real processes.

**How it shows.** One replica of 3, or two of 5, are dead and removed from their ranges. At the restart of the last running node of `544aa63`, there is no leader, and 200 of 200 puts fail.
The override works, until the next restart.

**Cause.** The new release at once stops taking a [refused connection](refused-connection.md) as evidence. The exclusion that replaces it needs format 4, which the dead member blocks.

**Not fixed.** Accepting refused connections until format 4 brings back that bug's old values. An exclusion before format 4 is unsafe while a rollback is allowed:
a replica that returns to `544aa63` would work with the excluded one, while its partner still attests that it has not.

**Why the wait is necessary.** B's messages and A's disk are the same in these two histories:

1. C is dead. A stops on `544aa63`, and starts on the new release.
2. C runs behind a firewall that rejects B's connections, and that firewall then covers A too. A, still on `544aa63`, commits with C. C stops, and A starts on the new release with a copy from before those commits.

No new rule can keep a process of `544aa63` from working with C. So going on in 1 returns old values in 2.

**Upgrade step.** Start or remove the dead nodes first. On real processes, writes resumed after each restart in all three cases: the dead node of 3 started; a node added and the dead one of 3 removed; two dead nodes of 5 removed.

**Test.** `TestReplicaRestartsBesideADeadOneDuringAnUpgrade`, expected to fail.
