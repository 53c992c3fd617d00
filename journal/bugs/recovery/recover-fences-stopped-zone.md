# A recovery without any controller replica refuses a stopped zone (a limit)

What this file calls open is now a stated limit. [limits.md](../../decisions/limits.md) has the proof and today's tests.

**Found by** the second operator-tools tester, a model, on real processes.

**Symptom.** All five replicas of nine nodes were lost and recovered. An agent that had stopped cleanly was told that its name was opened again. A running writer was missing from `writer list`, and `writer retire` denied it.

**Cause.** Only the replicas hold the table of names, with the retirements and the adoptions. The new controller starts with an empty one.

**Fixed.** `recover` and its dry run report that loss, and what a stopped zone must do. The agent's error names it as a possible cause. `writer list` and `writer retire` include connected names that the table lacks.

[The writer history](recover-loses-ends-of-names.md) restores the names of the last several thousand changes.

**Open.** A zone that stopped before those, or before the upgrade, still needs `--take-over` once. The surviving nodes hold only its fence, and that is E+1 both after a close of epoch E and after a successor's open with the next epoch.
Accepting it would let a replaced zone fence its running successor. Never giving one name consecutive epochs would separate the two cases, but nothing that survives says whether an epoch was issued under that rule.

**Tests.** `TestWriterListHasConnectedNameThatControllerLacks`, `TestRecentlyStoppedWriterReopensAfterRecoveryWithoutReplica`. `TestStoppedWriterReopensAfterRecoveryWithoutReplica` is the expected failure.
