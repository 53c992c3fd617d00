# A create with a TTL gave up after half of it

**Found by** the tester of histories, a model.

**How it showed.** A partition of 23 s began between phase 1 and the write of a `PutAsync` with a TTL of 40 s, and other keys of the slot were purged. The put ended with `ErrOutcomeUnknown`, unsaved.

**Cause.** Absence without a gap [proves that a put was not saved](only-writer-refused.md) until it can have expired. The margin for the clocks' rates was half of the TTL.

**Fix.** The margin is 1/32, where two clocks may differ by 0.1%. Later than that the outcome stays unknown, since the value may have been saved and have expired.

**Cost.** None.

**Test.** `TestLostCreateIsRepeatedInTheSecondHalfOfItsTTL`.
