# A paused worker deleted a run that another had merged again

**Found by** a model, by reading. The test then showed it.

**How it showed.** Two workers found a merged run damaged, and one paused before it deleted the manifest. The other merged the run again, and thinned its inputs. The late delete then removed the only copy of those cuts.

**Cause.** The check that the inputs exist, and the delete, were not atomic. A bucket has no conditional delete.

**Fix.** The worker creates a hold that stops thinning and expiry, checks the inputs again, deletes, and releases the hold. A late delete then costs another merge.

**Cost.** A listing of the holds before a horizon rises. A worker that dies within those few requests stops thinning and expiry for 7 days, or until its object under `holds/` is deleted.
The fix does not cover a worker of 0.5 that thins. A second worker that pauses at the same time needed [another](two-paused-workers-lose-a-merged-run.md).

**Test.** `TestPausedWorkerDeletesNoRunWhoseInputsAreGone`.
