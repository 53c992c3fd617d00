# `init` formed a second cluster on unmounted volumes

**Found by** the project's own review of its limits. The operator tester, a model, showed it on real volumes.

**Symptom.** All nodes restarted before their volumes were mounted, a provisioning job repeated `init`, and saved keys read as absent.

**Cause.** Everything that showed a node to be a member was on its volume, unless the operator had added `--cluster-id`, for which `deploy/` had no place.

**Fix.** A node records its data directory's mount point and its cluster under `$XDG_STATE_HOME/ringkv-node`. If that mount point is a plain directory at a start, the record acts as `--cluster-id`.
The systemd unit keeps the record in `/var/lib/ringkv-node`. A pod has no state outside its volume, so the manifest reads `$RINGKV_CLUSTER_ID` from a ConfigMap, which the manual creates after `init`.

**Rejected.** A `format` step, or a flag that names the volume: neither protects a deployment that exists. A record of the cluster alone would refuse every directory that was emptied on purpose.

**Cost.** One small file for each data directory outside the root file system. Neither the unit nor the manifest has run under systemd or a kubelet.

**What remains.** Without the ID, `init` forms a cluster if no node has a record of a missing mount: another empty volume is mounted there, the volume was a bind mount within one file system or a directory mount on Windows,
or the state directory is gone too. In the first and the last case the nodes have the files of a deliberate new start.

**Test.** `TestInitRefusesNodesWhoseVolumesAreNotMounted`.
