# Stored claims refused keys that were never sold (partly open)

**Found by** the tester of discards and sold keys, a model, on real processes. These are regressions of the fixes for [restarts](bug-clean-restart-misjudges-claims.md) and [recoveries](bug-lost-generation-hides-a-sale.md).

| `Put` after a reopening got `ErrNotOwner` for | cause | state |
|---|---|---|
| An expired ephemeral key, after a sale in its slot and a rolling restart | No writer was open to see the expiry, and the voters had forgotten it | Fixed within one client. Open across an agent's restart |
| A key that a tool had deleted, after a tool's release in its slot | The release's gap raised the floor | Fixed while a voter remembers the delete |
| A key that a tool had deleted after `recover`, if the writer had ever released a key | The claim refuses from generation 2 | Open |

**Fix.** A client goes on checking the expiries of a closed, leased writer for 12 s, for up to 64 writers at once. It ignores the result if a recovery intervenes.
A restored check had no counter, so an earlier delete at a voter that was behind could end its claim. That delete now counts as behind.

Before it refuses, a writer also asks the voters for a saved delete in the 16 generations after its claim, as far as those are below that of any following owner.
Such a delete has ended the writer's value, and its tombstone would have allowed the put too.

**Cost.** A second copy of the claims for those 12 s.

**What remains.** In both open cases the nodes hold the same state as after a sale: a floor above the gap, or a delete that a buyer of a surviving release could have saved.
Undoing the earlier fixes would let those sold keys return, whereas `Acquire` ends a refusal.

**Tests.** `TestClosedWriterSeesTheExpiryOfItsEphemeralKey`, `TestChecksOfClosedWritersAreBounded` and `TestRememberedDeleteOfAToolEndsAClaim`.
`TestEphemeralKeyIsWritableAfterItsAgentAndItsVoterRestarted` and `TestKeyThatAToolDeletedAfterARecoveryIsWritable` are expected to fail.

**Open regression.** A tool's remembered delete ends the claim even if a tool then creates the key again, and that value is sold, deleted and purged. The restarted agent then creates the sold key, which it refuses if no voter remembers the tool's delete.
Seen with scripted nodes. No fix was tried. `TestSoldKeyIsRefusedAfterAToolDeletedAndCreatedIt` is expected to fail.
