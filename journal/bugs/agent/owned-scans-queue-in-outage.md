# `RKV.OWNED` commands queued in an outage

**Found by** the tester of views, a model, on real processes. It was a regression of `01f1931`.

**How it showed.** With one command every 0.9 s, `UNAVAILABLE` took up to 38.5 s.

**Cause.** A scan that timed out counted as progress, so the queue kept waiting.

**Fix.** Only a success counts. The longest reply took 7.5 s.

**Test.** `TestOnlyScansOfTheSharedWriterTakeASlot`.
