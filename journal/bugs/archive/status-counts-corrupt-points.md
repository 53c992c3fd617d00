# The status counted points with a corrupt value until they expired

**Found by** the tester of the archive's fixes, a model.

**How it showed.** A file of one cut turned corrupt after its merge. The restore of that point failed, and `archive status` went on counting it.

**Cause.** No worker read a file again once it was merged or preceded the newest base.

**Fix.** The workers divide a scrub of every run, in random order. A file that fails two reads gets a mark under `corrupt/`. The status reads each marked file, and omits the points that need a damaged one. If the newest cut needs it, the usual repair starts.

Rejected: a status that reads every value. That is 21 copies of the data for each call of a monitor.

**Cost.** The archive is read once in a twentieth of the retention, by at most a tenth of one stream for each worker. The status is wrong until the scrub reaches the file: no reader can know of a change since its last read.
It also omits a point that could be restored because later entries hide the corrupt page.

**Test.** `TestStatusOmitsAPointWhoseValueTurnsCorruptAfterItsMerge` corrupts a file of each level.
