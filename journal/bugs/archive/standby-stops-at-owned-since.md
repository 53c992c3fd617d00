# A standby stopped at a key whose owner had survived a Force

**Found by** the tester of forced acquisitions, a model, before the release.

**How it showed.** A forced acquisition failed after its promise, and the owner wrote again. If the key was ephemeral, or the standby's nodes ran 0.5, the standby stayed at its cut, and its follower kept restarting.

**Cause.** Such an owner [stores a generation](../writer/force-mistakes-its-promises-for-a-take-back.md) in `Lineage.Author`. The follower copied it into a tombstone, or to nodes of 0.5, and both refuse it. Backups had it too.

**Fix.** A node omits that generation from the pages of a snapshot, which are the source of every archive and export. It has no meaning under another cluster's versions. Expiries, conditional writes and repairs copy only the former owners, and a writer clears it with the owner.

**Test.** `TestCutHasNoGenerationSinceWhichAKeyIsOwned`.

**Two related leads, by reading.** A relay passes its client's format version to the node, so an acquirer of 0.5 gets no `ExtendedGap` through it.
`EndsRetentionOf` is false for a tombstone whose retention spans a skip of generations. The archive then lists its delete a second time, which consumers must accept.
