# A former owner saved its stale memory after an adoption

**Found by** the simulator's check of messages in cuts, at 1 of 600 seeds: a transfer was pending that no player had sent.

**Cause.** Zone 0 had commits of a player queued behind a fault. Zone 1 took the player by force, and saved a payment. Zone 0 then adopted zone 1, so the player was its own again,
and its queued commits replaced zone 1's value. `checkNewest` allowed any write of a key that resolves to the writer's name, and never looked at the former owners of such a record.
O1 forbids that write, but the history checker excused whatever an adoption may explain. It no longer does.

**Fix.** A former owner is refused a key that has a value or an owner, whoever that is, until it acquires the key. `Adopt` does so for every key that it yields. It costs nothing for other writes.

**Test.** `TestAdoptionDoesNotLetAFormerOwnerSaveItsStaleMemory`, and the planted defect `adoption-ends-a-loss`.

## What the stricter checker found

With the excuse removed, seeds catch that defect at the 16th, and 1,200 seeds with a market passed. Seed 75003448 of `-relays` then broke O4. A former owner had been refused, the retention had ended, and another name had created the key again.
The former owner adopted that name, and its plain delete was saved: only an absent key was checked against the writer's cache. One rule now covers both, by the record's owner before any adoption. The error no longer tells a name that it is itself the owner.
`TestCachedLossOutlastsAnAdoptionOfTheKey` checks it.
