# `Flush` repeated an error that `Wait` had returned

**Found by** the tester of clients and connectors, a model, on real processes.

**How it showed.** After 5,000 refused `AcquireAsync` calls, all awaited, `Flush` failed.

**Cause.** Past 4,096 failures the log merges its oldest entries, and could not withdraw a merged one.

**Fix.** A merged entry counts its failures, and leaves with the last. While one of them is not awaited, `Flush` may return the error of another.

**Cost.** None.

**Test.** `TestMergedFailureIsWithdrawnWithItsLastWrite`.
