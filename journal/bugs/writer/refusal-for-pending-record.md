# An adoption omitted a key whose release was lost

Found by the core tester, a model. The writer tester had it as a lead.

**How it showed.** A zone stopped while it released its players, and the only node with those releases died right after it had answered the adopter. `Adopt` ended without an error and without those keys, which still belonged to the adopter.

**Cause.** Phase 1 returns the newest record of a quorum, even if one voter alone has it. The writer turned that into a definite `ErrNotOwner`, and a scan skips such a key.

**Fix.** Before it refuses an operation for a record that phase 1 returned, the writer repeats phase 1 with `NeedsSaved`, which answers only once that record is saved. A node's own refusal always rested on a saved record.

**Cost.** One more phase 1 for such a refusal.

**Test.** `TestResumptionIsNotRefusedForAReleaseThatIsOnlyPending`.
