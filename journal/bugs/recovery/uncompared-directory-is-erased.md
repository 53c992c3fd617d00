# A lost directory that started during `recover` was erased

**Found by** the tester of the recovery's fixes, a model.

**Symptom.** A lost node started with one bad block while `recover --accept-data-loss` compared the copies. Its 200 saved keys were then neither in its directory, under `--save-to`, nor in the cluster.

**Cause.** The command and the nodes each survey the disks. The nodes admitted every new disk at a member's address, and did not know which of them the command had compared.

**Fix.** The request lists the compared disks. Any other new disk is no survivor, and is judged like one that starts after the recovery: an empty one joins, and one with keys stops and keeps them.
A refusal with a second comparison would save more, but a node that only the command cannot reach would then block the recovery.

**Cost.** The operator exports such a directory with `export --node`. A command of 0.5 sends no list, and a node of 0.5 that runs the request ignores it.

**Test.** `TestLostDirectoryWithANewDiskIDIsNeverAdmitted`, case "starts after the comparison".
