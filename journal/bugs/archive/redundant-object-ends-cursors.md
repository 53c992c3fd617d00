# The loss of a redundant object ended every standby and cursor

**Found by** the tester of the archive's fixes, a model. No release had it.

**How it showed.** One file of a merged run was removed while its 64 cuts were stored. The workers started a new base, and a current follower exited. A follower behind a damaged cut instead retried for ever.

**Cause.** Any damage to the newest state was marked, and no cursor passes the base that follows a mark. The follower took all damage for an outage of the bucket.

**Fix.** If the inputs of a damaged run are stored and intact, or for a base the chain without it, the worker deletes only the run's manifest. Readers then use the inputs, and the maintenance merges them again.
A follower that meets damage exits once a worker has marked the cut that it needs, or a later one.

**Cost.** One more check of the inputs. If they are thinned before the deletion arrives, the run is missing, which the next check marks as damage. A worker that pauses there until another has merged the run again and thinned its inputs deletes an intact run.

**Left.** The loss of an object without stored inputs still ends current cursors, which is a known issue. The nodes have the changes since the last cut, which could be stored beside the new base.

**Tests.** `TestDamagedMergeIsRepeatedFromItsInputs`, `TestDamagedMergeWithoutIntactInputsNeedsABase`, `TestFollowerBehindADamagedCutEndsOnceAWorkerHasMarkedIt`.
