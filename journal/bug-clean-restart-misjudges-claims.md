# An agent misjudged its claims after a clean restart (partly open)

**Found by** the tester of claims and delayed writes, a model, in the [fix for sold keys](bug-sold-key-returns.md).

| how it showed | cause | state |
|---|---|---|
| A sold key was created again after a start with `--take-over` | Only a conditional open restored the claims | Fixed |
| `SET` got `NOTOWNER` for a key that `ringkv delete` had removed under the agent's name. `544aa63` accepts it | The claim outlives the tool's delete, and the sale of another key raised the slot's floor | Open |
| A key was created again that `ringkv release` had released, and a buyer had acquired and deleted | The stored bound expects a forced acquisition | Open |
| A sold ephemeral key was created again | Its claim is not stored | Open |

**Fix.** An unconditional open learns the name's previous epoch from its guard. The claims are restored if that is the epoch of the snapshot.

**Why the others stay.** After the purge, the nodes hold the same floor whether the tool deleted this key and a buyer another, or the reverse. So no rule in the writer is right in both cases.
Dropping the claims after a tool's open would end the refusal, but then one `ringkv put` lets every sold key return. That is the worse error, since `RKV.ACQUIRE` ends a refusal.
A lower bound after a tool's open would catch the release, and refuse every key that a tool deleted. Stored claims on ephemeral values could refuse the presence keys of each restart in a slot with a sale.
An exact answer needs a durable record of what tools change, which is a protocol change.

**Cost.** None.

**Tests.** `TestRestartedAgentDoesNotCreateASoldKey`, whose last start has `--take-over`, and `TestTakeOverIgnoresTheClaimsOfAnEarlierEpoch`.
`TestCleanRestartRemembersEverySoldKey` and `TestKeyThatAToolDeletedIsWritableAfterACleanRestart` are expected to fail.
On real processes, `SET` of a sold and purged key after a start with `--take-over` got `OK` before the fix, and gets `NOTOWNER` now.
