# Replicas take over 30 s to converge after a large backlog (a limit)

What this file calls open is now a stated limit. [limits.md](../../decisions/limits.md) has the proof and today's tests.

**Found by** the review of tests, a model: the manual had narrowed P6 to values of 3 KB and "a fast network".

**How it shows.** 3.5 million values of 10 KB took 58.9 s at an earlier commit. That run needs 105 GB of disk, and was not repeated.
With 200,000 such values, on a machine with a load average of 140, a returning node voted after 5.1 s (389 MB/s). In the simulator, 40 MB over 10 Mbit/s take 33 s, of which the link needs 32.

**Cause.** The backlog has no bound, and a link and a disk have a rate.

**Why it is not fixed.** A faster copy only moves the threshold. The bound could hold only if two healthy replicas refused writes once the third had missed 30 s worth of copying, so that one paused node would stop its ranges.
The promise is stated in full again, and the case is a known issue.

**Test.** `TestReplicasConvergeInTimeAfterALargeBacklog`, expected to fail. It also requires that the copy uses half of the link.
