# The archive extended a chain that it had lost

**Found by** the testers of other systems' bug reports and of the archive, both models.

**How it showed.** MinIO returned without its last 2 s of objects. The worker went on, the cut age stayed under 1 s, `archive status` counted the lost cuts, and no later cut could be restored.
A worker that ran for seconds with the URL of a copy had the same effect: it stored its shares there, and the coordinator listed them in the original.
With only the newest manifest missing, `restore --time latest` took the cut before, with no error.

**Cause.** Nothing checked that what a cut relies on exists. Bases came only from the archive's own runs, so nothing ever copied the cluster again. The status derived its points from the newest number.

**Fix.**

- `Publish` checks the descriptor, the previous manifest and the index of each file before it creates a manifest, so a rollback costs only a resync. It checks again afterwards, and creates a receipt, by which the loss of the newest manifest shows.
- The coordinator checks another worker's files in its own bucket. A worker whose bucket lacks four of the coordinator's cuts in a row exits.
- A periodic check of the newest cut, a merge and a resync each report damage. If two checks with new catalogs blame one run, a mark among the horizons says so. The coordinator reads those after every cut, and then takes a first cut as a base.
- Merges start at the base after a mark, and thinning passes the gap.
- `archive status` reads every manifest, and compares it with the listing.

**Attempts.** Raising the horizon of expiry to the new base would have been less code, and one bad object would have deleted 30 days of points.
The status first checked only the newest cut, and so counted older points whose files were gone.

**Cost.** A round takes one more round trip to the bucket, or two with other workers. It makes one more PUT, three more GETs, and two more for each file, or three if another worker wrote it. The periodic check averages at most 100 GETs a second.
The status reads up to 175,000 manifests at the default flags, which was not timed.
The cut of a new base lists no deletes, since the keys of the damaged cut are unknown. So every earlier cursor and standby ends there with an error, also one that 0.5 would have kept current.

**Left.** A corrupt value in the newest base shows only at the next base, and one in an older or merged file only to a reader, which is a known issue. A descriptor that is lost stops the cuts, and is not written again: an unmounted directory looks the same.

**Tests.** `TestEveryReportedPointRestoresExactlyUnderBucketFaults` (200 seeds once, 12 in CI), `TestRunningWorkersRepairTheirArchive`, `TestWorkerOfACopyIsRefusedAndDamagesNothing`,
`TestMergeThatFindsACorruptValueStartsANewBase`, `TestLossOfTheNewestManifestIsAnError`, `TestStatusOfADamagedArchiveNamesTheLastIntactCut`.
