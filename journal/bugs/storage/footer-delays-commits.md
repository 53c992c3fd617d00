# Sealing a segment delayed commits by two flushes

**Found by** the storage developer, a model, when an unrelated change of the random stream failed `TestBacklogStaysBoundedWhenSlowFlushesBecomeSlower`.

**How it showed.** With serial flushes of 800 ms, the test's highest latency was 3.05 to 4.01 s by seed, against a limit of 4 s.

**Cause.** A footer and its root had a sync each, one after the other. A commit that arrived beside them took up to three flushes, and the commit behind it waited for those too.
The simulated disk overstates this: it gives a request the last flush that is already reserved, where the first that starts after it would do. With only that corrected, 12 seeds measured 3.03 to 3.21 s.
The model is unchanged, since the correction would make the test less strict.

**Fix.** The two share one sync. A start and a scrub already read the commits unless both are intact, so the order protected nothing.

**Result.** 3.03 to 3.47 s over 30 seeds, of which 29 are under 3.23 s. The format is unchanged.

**Test.** `TestSealingASegmentTakesOneSync`. The crash tests tear the two writes independently.
