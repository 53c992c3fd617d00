# An export failed when one node did

**Found by** the operator's tester, a model.

**How it showed.** One node answered 15 ms later than the others, and another was killed. The export ended with "no quorum" while every range was writable.

**Cause.** A late voter is left out of the cut. When one of the other two died, the reader retried it until the timeout, although only a new cut could help.

**Fix.** A stalled read probes all nodes. If every range has a quorum, and the stalled one has it only with a voter outside the cut, the export starts over.
Without such a quorum it waits as before, and keeps its partial file.

**Rejected.** Waiting longer for the late voter: the hold's limit follows the slowest responder, so every write would wait for it.

**Cost.** The export repeats its work.

**Test.** `TestExportStartsOverIfTheRemainingQuorumIsNotInItsCut`.
