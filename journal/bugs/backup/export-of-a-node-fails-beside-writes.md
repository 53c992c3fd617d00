# `export --node` failed beside writes, and omitted former owners

**Found by** the operator's tester, a model. The omission was a caveat of the manual, without a proof.

**How it showed.** With two of six nodes dead, and writes to the other ranges, `export --node` failed in 13 of 15 runs, and `export` lacked a quorum. After an import of such a file, a seller could create a sold and deleted key again.

**Cause.** The command listed headers and then read those versions, which the node had meanwhile replaced. It skipped every tombstone.

**Fix.** It reads a replaced key again by a version that stands for the newest, so a hot key needs no retries. It stores retained tombstones as an export of the cluster does.

**Cost.** One more request for a batch with a replaced key. A node of 0.5 knows no such version, so its export still fails beside writes, and says so.

**Tests.** `TestExportOfANodeSurvivesAWrite`, `TestNodeReadsTheNewestRecordOfAReplacedKey`, and the case `node` of `TestFormerOwnerRevivesNoKeyInAnImportedCluster`.
