# An agent misjudged its claims after a clean restart

This describes releases up to 0.4. [Former owners](../../decisions/former-owners.md) replaced the mechanism, its remaining cases and their tests.

**Found by** the tester of claims and delayed writes, a model, in the [fix for sold keys](../writer/sold-key-returns.md).

| how it showed | cause | state |
|---|---|---|
| A sold key was created again after a start with `--take-over` | Only a conditional open restored the claims | Fixed |
| `SET` got `NOTOWNER` for a key that `ringkv delete` had removed under the agent's name. `544aa63` accepts it | The claim outlives the tool's delete, and the sale of another key raised the slot's floor | [Open](../writer/stored-claims-refuse-unsold-keys.md) |
| A key was created again that `ringkv release` had released, and a buyer had acquired and deleted | The stored bound expected a forced acquisition | Fixed |
| A sold ephemeral key was created again | Its claim was not stored | Fixed |

**Fix.** An unconditional open learns the name's previous epoch from its guard. The claims are restored if that is the epoch of the snapshot.

A tool's release now leaves the gap of a forced acquisition, by the flag `NeedsGap` of its phase 1. Every later owner is above the stored bound, while a tool's delete stays below it.

A claim on an ephemeral value is stored like that on a value with a TTL. The next writer reads the key until it has expired, and asks the voters before it refuses.

**Why the refusal stays.** After the purge, the nodes hold the same floor whether the tool deleted this key and a buyer another, or the reverse. So no rule in the writer is right in both cases.
Dropping the claims after a tool's open would end the refusal, but then one `ringkv put` lets every sold key return. That is the worse error, since `RKV.ACQUIRE` ends a refusal.

**Cost.** A tool's release of an owned key raises its generation by 10,000, and its slot counts as one with a sale once the key is deleted. A node or a tool that is not upgraded leaves no gap.
An ephemeral key needs `Acquire` after a restart if its slot had a sale since it was acquired, its tombstone is purged, and the node that expired it has forgotten that.

**Tests.** `TestRestartedAgentDoesNotCreateASoldKey`, `TestTakeOverIgnoresTheClaimsOfAnEarlierEpoch`, `TestRestartedAgentJudgesEphemeralKeysAndThoseThatAToolChanged` and those of `claim_snapshot_test.go`,
of which `TestKeyThatAToolDeletedIsWritableAfterACleanRestart` is expected to fail. The case "ephemeral value" of `TestSnapshotPassesOnlyValidClaims` required the bug, and now requires the refusal.
On real processes, `SET` of each kind of sold and purged key got `OK` before its fix, and gets `NOTOWNER` now. An unsold ephemeral key of the same slot gets `OK`.
