# The export of a standby passed as a consistent cut

**Found by** a tester of the archive, a model.

**How it showed.** An `export` beside a follower had keys of two cuts of the primary. It printed no warning, and `import --exact` replaced all keys of a cluster with it.

**Cause.** The file is a cut of the standby, whose follower applies each cut of the primary in parts. Nothing in the file said so.

**Options.** A true cut would have to pause the follower, and an export is also the last resort for a standby that is stuck within a cut. The follower's progress before and after the snapshot would show an idle standby, but needs a controller leader, and a promotion gives the same file.

**Fix.** Each round of an export records whether the ring is that of a standby. `export` warns, and `import --exact` refuses such a file without a prefix.

**Cost.** That includes a standby which rests at a whole cut: promote it first. Files of 0.5 have no such mark.

**Test.** `TestExportOfAStandbyIsACutOnlyAfterItsPromotion`.
