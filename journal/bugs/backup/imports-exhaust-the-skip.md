# Imports use up the distance that a recovery skips (open)

**Found by** the tester of the restore's fixes, a model.

**Symptom.** After 400 imports from two other clusters in turn, and a recovery with data loss, a write repeated an undone version.

**Cause.** All [skips](versions-repeat-in-a-new-cluster.md) share 2^29 generations. The controller remembers only the last source, so each change of the source takes 1/32 to 1/16 of the rest.
By calculation, 15 such imports halve every later skip, of a recovery or an import, and about 350 exhaust it. No command warns.

**Options.** A share that is reserved for recoveries would end the protection of imports sooner. Remembering every source helps only when sources repeat. A full fix needs a larger range, and so another encoding of a recovery's copies.

**Test.** `TestRecoveryRepeatsNoUndoneVersionAfterManyImports` is expected to fail.
