# `recover` compares a cursor with a log that has diverged

**Found by** the tester of recoveries, a model, on real processes. [The comparison of copies](recover-revives-keys-beside-learner.md) caused it.

**How it showed.** Two voters were restored with `--skip-disk-verification`, and saved 100 keys. A later `recover` started from a learner alone, and lost them.

**Cause.** The restored node reuses entry numbers under its disk ID, so the learner's cursor in the lost history seems to cover them.

**Fix.** A node stores the last 32 log epochs in which it has followed each log, and reports them with its stalled cursors. It also reports the earlier epochs in which its own log had its present end,
and keeps those across damage, which erases the store's epochs. A cursor covers a log only if it has been in one of them. Otherwise the two copies merge.
On real processes, 0 of the 100 keys remained before, and all 100 after. Without writes after the restoration, the learner is still the only source, and none of 50 deleted keys returns.

**Cost.** The metadata `replica/log-epochs` is written when a neighbor has restarted. `NodeUsage` and `InspectReply` have new optional fields.
A learner that never followed the snapshot's last epoch cannot tell it from a log that has diverged, so they merge, and deleted keys return (`TestRecoveryBesideANewLearnerRevivesNoKey`).
To avoid that, a source would have to send its earlier epochs, for which a peer of wire version 4 has no message.

**Why an earlier attempt was withdrawn.** It had the same rule, and failed tests of full nodes. Those depended on the exact size of the metadata: `fillWithOwnData` left its node full by two keys,
and 50 unrelated bytes let it catch up. The fixtures now stay full. One failure was [a bug](../replication/full-learner-keeps-dead-source.md).

**Rejected.** Keeping only the cursor's epoch cannot tell a snapshot that precedes a restart from a log that has diverged. Dating the epochs needs wall clocks.

**Tests.** `TestRecoveryKeepsWritesThatFollowedAnUndetectedRollback`, `TestPulledLogsListTheLogEpochsThatTheirCursorHasPassed` and `TestStartPositionsOutlastRestartsAndDamage`.

**Closed in 0.5,** which [merges no incomplete copies](../../decisions/recovery-sources.md), and has deleted the mechanisms above with their tests.
