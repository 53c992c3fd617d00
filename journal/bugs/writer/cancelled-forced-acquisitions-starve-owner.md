# Frequent cancelled forced acquisitions starve the owner

**Found by** the developer who [removed the owner's delay](../replication/owner-delay-expires-renewed-keys.md), a model, on real processes with 20 ms round trips. `544aa63` has it too.

**How it showed.** An owner renewed a TTL of 3 s every 200 ms. Another writer repeated a forced `Acquire` with a timeout of 3 ms.
With pauses of 20 to 50 ms between those calls, a put took over 3 s, and the key expired. With pauses of 150 ms or 1 s, no put took over 221 ms.
After the expiry, puts got `ErrNotOwner`. At `544aa63` they succeeded again, with pauses of 40 and 50 ms.

**Cause.** Each forced promise preempts the owner's two phases. The refusal probably follows from the generations that those promises skip, which look like a sale.

**Fix.** After two preemptions the owner [reserves its key](busy-owner-starves-forced-acquisition.md). A call that is cancelled early never earns the priority that passes a reservation.

**Result.** With pauses of 20 and 40 ms, no put took over 670 ms, and the key did not expire.

**Test.** `TestFrequentCancelledForcedAcquisitionsDoNotStarveTheOwner`.
