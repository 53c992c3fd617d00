# A key that nodes of `544aa63` sold was created again

This describes releases up to 0.4. [Former owners](../../decisions/former-owners.md) replaced the mechanism, its remaining cases and their tests.

**Found by** a model, and shown on real processes by the developer of the fix, also a model.

**How it showed.** An upgraded agent stopped cleanly beside three nodes of `544aa63`. Another name took one of its keys by force and deleted it. After the purge and the agent's restart, `SET` created the key again.

**Cause.** Such a node leaves no gap above the record of a fenced writer, and a [stored claim](../agent/clean-restart-misjudges-claims.md) recognizes another owner only by that gap.

**Fix.** A writer that stops beside such a node stores each claim on a value without a TTL so that it refuses after any delete. In the same run, `SET` gets `NOTOWNER` for the sold key, and `OK` for a kept, a new and an expired one.

**Cost.** `SET` also gets `NOTOWNER` for a key that `ringkv delete` removed under the agent's name, until `RKV.ACQUIRE`. That [outlasts the upgrade](inherited-claim-counts-as-released.md).

**What remains.** A sold key that had a TTL or was ephemeral is still created again. So is any sold key if the writer had not connected to such a node.

**Tests.** `TestSuccessorRefusesAKeyThatOlderNodesSoldWithoutAGap`. `TestSuccessorRefusesAnExpiringKeyThatOlderNodesSoldWithoutAGap` and `TestKeyThatAToolDeletedAtOlderNodesIsWritableAfterACleanRestart` are expected to fail.
