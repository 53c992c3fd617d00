# A generation that a recovery lost hid a later sale

This describes releases up to 0.4. [Former owners](../../decisions/former-owners.md) replaced the mechanism, its remaining cases and their tests.

**Found by** the tester of reopenings and recoveries, a model, on real processes. `544aa63` has it too.

**How it shows.** `recover` loses a write in which the owner raised its key's generation: an `Acquire`, a delete and a put, a put after a reopening, or a move away and back. The key survives at 1.1.
A buyer then takes it by force, at 10001.1, and deletes it. The first writer's `Put` creates it again.

**Cause.** [After a recovery](../recovery/recovery-drops-claims.md), `allowRemoval` makes the claim refuse from the lost generation plus `DisplacementGap`. The sale is at the surviving generation plus that gap, which is less.

The fixer of claims, a model, found two more forms in scripted tests. The surviving record can be a release, which a buyer follows without a gap.
And the buyer can be granted the lost generation, so that the voters' memory of its delete or expiry ended the claim.

**Fix.** After a recovery, a claim refuses from the least generation that can follow any earlier record of its key. Snapshots store their incarnation, and get the same rule.

| the writer, or one whose claims it has inherited | foreign generation |
|---|---|
| Has released a key, or acquired one that `Put` could not write | 2 |
| Any other | 10,001 |

One bound of 2 for all would refuse the lost keys of programs that never move a key, and so never call `Acquire`. A key that was lost whole is absent, so a writer that then creates it follows no record.

A claim on a value that cannot expire forgets its generation. A remembered delete ends a claim only if the writer has sent a delete.

**Cost.** A key that the recovery lost needs `Acquire` if its slot ever had a sale, or, in the first row, if another key was deleted there in generation 2 or later.
So does a key written before the recovery whose expiry neither the writer nor a voter remembers. An agent's file without an incarnation counts as one of the first.

**What remains.** A value that can expire, or whose delete had an unknown outcome, keeps its generation, and a buyer's expiry or delete in it still ends the claim.
I tried forgetting it too. Then a writer of the first row was refused its own key that had expired after the recovery, also in a range that lost nothing (`TestKeyThatExpiresAfterARecoveryIsWritable`).
An exact answer needs the owner's name in the voters' memory and in `ReadExpiries`, and a tombstone or a release has none.

**Tests.** `TestSoldKeyIsRefusedAfterARecoveryLostItsGeneration`, and those of `recovered_claims_test.go`, of which `TestBuyersExpiryInALostGenerationEndsNoClaim` is expected to fail.
On real processes the tester's six cases pass, and so do six in which a lost, expired or ephemeral key must stay writable.
