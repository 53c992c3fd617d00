# An abandoned reservation let another key of the owner's commit expire

**Found by** the writer tester, a model, on real processes. The [reservation of an owned key](../writer/busy-owner-starves-forced-acquisition.md) caused it, and no release has it.

**How it showed.** An owner committed a key without a TTL together with one of 800 ms, every 10 ms. A rival was cut off during a forced acquisition of the first.
The commit waited for up to 1.3 s, and the second key expired, under 9 of 60 tags.

**Cause.** Only the TTL of the reserved key limited the reservation, which delays every member of a commit.

**Fix.** The limit is a third of the shortest remaining TTL among the owner's keys under the tag. The voter reads them from its index, so an owner with an earlier client is covered too.
It visits at most 4,096 keys of the slot. In a larger slot, a key that a commit wrote is not reserved against its owner. No key expired in the same run, and the longest commit took 380 ms.

**Rejected on paper.** A flag with which the owner's client overrides a reservation: earlier clients would lack it. A shorter constant: a shorter TTL defeats it.

**Cost.** One scan of a slot for a phase 1 with priority. A busy owner can again starve a distant forced acquisition in such a large slot, or while one of its keys under the tag is always about to expire.

**Tests.** `TestAbandonedReservationLetsNoOtherMemberOfACommitExpire`, `TestTTLsOfTheOwnersTagLimitAReservation` and `TestTagScanIsSharedOnlyWithinATagAndAnOwner`.
