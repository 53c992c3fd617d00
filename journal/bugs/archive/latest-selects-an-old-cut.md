# `latest` selected an old cut after the bucket had lost its newest

**Found by** the reviewer of the archive's limits, a model, who accepted the limit only for a reader without the source cluster.

**How it showed.** A restore of `latest` from an older copy of the bucket into the archive's own cluster was accepted.

**Cause.** The restore asked only the bucket.

**Fix.** After each publication the coordinator writes the archive's ID and the cut's number to `ringkv-archive/last-cut`. A restore by time into that cluster reads the key, and is refused if the bucket ends before that cut and the time is after the bucket's newest. `--cut` overrides that.
The key follows the manifest, so an old value, as after `recover`, refuses nothing wrongly.

Rejected: the last published number that nodes keep with their changed keys. They learn it a round late, forget it at a restart or after 2 hours, and do not know its archive.

**Cost.** One conditional write for each cut, beside the rounds, and one key that stays after the workers stop.
The loss of a cut goes unnoticed if its coordinator died before that write, or the write failed, as on a full index. Workers that continue after a loss record their own cuts, which are current.

**Test.** `TestRestoreIntoTheSourceNoticesThatTheBucketLostItsNewestCuts`.
