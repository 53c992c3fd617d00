# A key's only writer was refused after two deletes of unknown outcome

**Found by** the tester of claims and deletes, a model.

**How it showed.** A writer got `ErrOutcomeUnknown` for a delete and for its repetition, and was cut off until the purge. Another key of the slot was sold. Its next `Put` got `ErrNotOwner`.

**Cause.** The writer asked the voters about one generation, and they remembered the delete of another.

**Fix.** Any of the deletes may be the saved one, so advancing the generation would only move the error. The writer keeps the generations of all of them and of the preceding value, and asks about each. The list ends with the claim, or when a value is saved or has an unknown outcome.

**Cost.** Up to 32 generations for each key whose last delete has an unknown outcome. Older ones are dropped.

**Test.** `TestKeyIsWritableWhicheverOfItsUnknownDeletesWasSaved`.
