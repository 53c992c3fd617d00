# `init` formed a second cluster on unmounted volumes

**Found by** the project's own review of its limits. The operator tester, a model, showed it on real volumes.

**Symptom.** All nodes restarted before their volumes were mounted, a provisioning job repeated `init`, and saved keys read as absent.

**Cause.** Everything that showed a node to be a member was on its volume, unless the operator had added `--cluster-id`, for which `deploy/` had no place.

**Fix.** A node records its data directory's mount point and its cluster under `$XDG_STATE_HOME/ringkv-node`. If that mount point is a plain directory at a start, the record acts as `--cluster-id`.
The systemd unit keeps the record in `/var/lib/ringkv-node`. A pod has no state outside its volume, so the manifest reads `$RINGKV_CLUSTER_ID` from a ConfigMap, which the manual creates after `init`.

**Rejected.** A `format` step, or a flag that names the volume: neither protects a deployment that exists. A record of the cluster alone would refuse every directory that was emptied on purpose.

**Cost.** One small file for each data directory outside the root file system. Neither the unit nor the manifest has run under systemd or a kubelet.

**Second attempt.** The first record compared only device numbers. The tester of the recovery's fixes, a model, showed that it missed a bind mount within one file system. It also missed another empty volume.
`statx` now finds the mount's root, and the record has that root's inode and creation time, or the file system's ID where there is no such time. Device numbers may change at a reboot.
A directory that is itself bind-mounted, as by systemd, therefore counts as another volume once it is deleted and created again, until the record is deleted.

**What remains.** Without the ID, `init` forms a cluster if the record is lost, or if the same volume was emptied. The nodes then have the files of a deliberate new start.
Windows, which is for development, stores no record. Linux before 5.8 does not report bind mounts. The test may not mount, so only the tester's script covers those.

**Test.** `TestInitRefusesNodesWhoseVolumesAreNotMounted`.
