# A resumed import kept the values of another backup

**Found by** the operator's tester, a model.

**How it showed.** Interrupt the import of A, import B, and import A again: exit code 0, and half of the keys held B's values.

**Cause.** The progress file was taken as proof that the keys before its offset still held A's values.

**Fix.** The file now says only where a comparison is worth its cost. An entry before the offset is skipped if a read shows its value and owner and no TTL, with a lag
that does not reach back before the command's start. An entry with a TTL has [a further rule](resumed-import-is-refused.md).

**Rejected.** A digest of the written versions in the progress file: one expired key would restart the whole import, and a digest for each page makes the file grow with the backup.

**Cost.** One more read of each resumed key.

**Test.** `TestResumedImportRestoresKeysThatChangedSinceItsInterruption`.
