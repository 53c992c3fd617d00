# A first copy that kept failing raised no alert

**Found by** the operator's tester, a model.

**How it showed.** With a full volume and two workers, `ringkv_archive_cut_age_seconds` stayed under 13 s, although the archive had no restore point.

**Cause.** A new coordinator recorded the age of the last intact cut, and the zero cut had the age 0. The workers took turns every 10 s.

**Fix.** Without an intact cut, the age continues. That also covers damage to the first cut.

**Cost.** None. The age still starts at 0 when all workers restart.

**Test.** `TestNewCoordinatorOfAnArchiveWithoutAnIntactCutKeepsTheCutAge`.
