# The export of one node replaced the backup of the cluster

**Found by** the operator's tester, a model.

**How it showed.** Between `recover` and `resume`, `export --node` replaced a backup of 1,000 keys by the node's 749.

**Cause.** That form skipped the check for a held cluster, and accepted any file of the same cluster.

**Fix.** It makes that check, and never replaces a whole cluster's backup.

**Cost.** A script that gives both forms one file name fails.

**Test.** `TestExportOfOneNodeReplacesNoBackupThatMayHaveOtherKeys`.
