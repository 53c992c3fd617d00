# An earlier delete ended the claim on a later value

**Found by** the fixer of claims, a model, by reading the [fix for repeated deletes](repeated-delete-looks-like-a-sale.md). It was shown only on scripted nodes.

**How it showed.** Two deletes of a key had an unknown outcome, and one was saved. The writer put a value with a TTL over the tombstone. A buyer took and deleted that, and the writer's next `Put` created the key again.

**Cause.** A saved value with a TTL did not clear `finalGenerations`. So the writer asked the voters about its old deletes, and their proof ended the new claim.

**Fix.** Every saved or uncertain value clears the entry.

**Cost.** None.

**Test.** `TestEarlierUnknownDeleteEndsNoClaimOnAValueWithATTL`.
