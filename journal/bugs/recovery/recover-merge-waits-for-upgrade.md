# A merge with a full node waits for an upgrade

**Found by** the tester of merges, a model, on real processes.

**How it showed.** A damaged voter ran `36fdf8d`, beside a restarted, full learner. After `recover` the range served nothing until that voter was upgraded, and `status` named only space and the override.

**Cause.** [Such a merge](recover-omits-full-node.md) ends by a restoring pull, which `36fdf8d` does not make. It has the same format version, so the command does not refuse beside it.

**Change.** `status` names the upgrade of either source as a remedy (`TestWaitForSpaceInAMergeNamesTheUpgrade`).

**Open.** The range still waits. Omitting the full node would lose the writes that only it has. A refusal would need the same upgrade, and a heartbeat does not identify the release.
`TestRecoveryStartsNoMergeThatAnEarlierReleaseCannotEnd` is expected to fail.

**Closed in 0.5,** which [merges no incomplete copies](../../decisions/recovery-sources.md), and has deleted the mechanisms above with their tests.
