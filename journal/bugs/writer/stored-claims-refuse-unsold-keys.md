# Stored claims refused keys that were never sold

This describes releases up to 0.4. [Former owners](../../decisions/former-owners.md) replaced the mechanism, its remaining cases and their tests.

**Found by** the tester of discards and sold keys, a model, on real processes. These are regressions of the fixes for [restarts](../agent/clean-restart-misjudges-claims.md) and [recoveries](lost-generation-hides-a-sale.md).

| `Put` after a reopening got `ErrNotOwner` for | cause | state |
|---|---|---|
| An expired ephemeral key, after a sale in its slot and a rolling restart | No writer was open to see the expiry, and the voters had forgotten it | Open |
| A key that a tool had deleted, after a tool's release in its slot | The release's gap raised the floor | Open |
| A key that a tool had deleted after `recover`, if the writer had ever released a key | The claim refuses from generation 2 | Open |

**Failed attempts.** The tester of claims, a model, showed on real processes that each caused a worse bug than a refusal, which `Acquire` ends. Both are undone.

| attempt | the bug that it caused | cause | test |
|---|---|---|---|
| The client went on checking the expiries of a closed, leased writer for 12 s | Closing a writer with 160,000 ephemeral keys blocked the client's loop for 0.5 to 1.2 s, and a reopening for up to 2 s. Another writer with a lease of 500 ms was fenced in 5 of 5 rounds | The close restored a copy of the claims and scheduled a check for each key, in one step of the loop | `TestClosedWriterSendsNoChecks` |
| A delete that a voter remembered in the 16 generations after a claim ended that claim | A restarted agent created a sold key again, if a tool had deleted and created it before the sale | A remembered delete does not prove that it was the key's last record | `TestSoldKeyIsRefusedAfterAToolDeletedAndCreatedIt` |

One rule of the first attempt stays. A restored check has no counter, so an earlier delete at a voter that was behind could end its claim. That delete counts as behind: `TestInheritedCheckEndsAClaimOnlyForAnExpiry`.

**What remains.** In each case the writer sees the same state as after a sale: a floor above the gap, or a delete that a buyer of a surviving release could have saved.
Undoing the earlier fixes would let those sold keys return.
The [key floor](unsaved-create-is-refused.md) now separates a key from the others of its slot until a voter restarts. On real processes, `SET` of a key that a tool had deleted beside a sold one got `NOTOWNER` before it, and gets `OK`.

**Tests** that are expected to fail: `TestClosedWriterSeesTheExpiryOfItsEphemeralKey`, `TestEphemeralKeyIsWritableAfterItsAgentAndItsVoterRestarted`,
`TestRememberedDeleteOfAToolEndsAClaim` and `TestKeyThatAToolDeletedAfterARecoveryIsWritable`.
