# A blocked commit named the wrong key

**Found by** the studio tester, a model, on real processes.

**How it showed.** The error told the program to acquire the commit's first key, although another was blocked. The program did so, and failed again.

**Cause.** Only a refusal by phase 1 carried its member's key.

**Fix.** `ErrBlocked` carries it too.

**Test.** The case "blocked keys" of `TestScanDelivery`.
