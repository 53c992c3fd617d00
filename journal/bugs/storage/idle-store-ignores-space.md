# An idle node neither measured nor reclaimed space

**Found by** the operator's tester and the storage tester, both models.

**How it showed.** A node without writes reported 408 MiB free on a full disk. On nearly full disks, all nodes refused writes and kept their garbage without limit.

**Cause.** Both the measurement and the maintenance followed only mutations and file operations. When the checkpoint files had to grow by more than the free space,
the store refused the writes that would have started its cleaner.

**Fix.** A timer measures the free space every second, and then starts whatever maintenance is due.

**Cost.** One `statfs` a second.

**Tests.** `TestIdleStoreMeasuresItsFreeSpace`, `TestDiskWithoutSpaceForLargerCheckpointsIsCleaned`.
