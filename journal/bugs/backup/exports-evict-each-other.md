# More than four exports restart each other

**Found by** the operator's tester, a model, on real processes.

**How it showed.** Of 8 concurrent exports, 3 failed with an error that blamed a restart or an expiry.

**Cause.** A node keeps four snapshots, and a fifth replaced the least recently used. Its export took a new cut, which replaced another.

**Fix.** A node refuses the probe and the hold of a new cut while all four snapshots were used within 10 s. The export repeats its attempt, and pauses no commit meanwhile. In two rounds on real processes, all 8 exports succeeded with no restart.

**Cost.** A fifth export waits, and fails after its `--timeout`.

**Test.** `TestFifthExportWaitsForAFreeSnapshot`.
