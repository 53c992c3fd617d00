# `init` formed a second cluster on unmounted volumes (partly a limit)

What this file calls open is now a stated limit. [limits.md](../../decisions/limits.md) has the proof and today's tests.

**Found by** the known-losses tester, a model, on real processes.

**Symptom.** The nodes restarted before their volumes were mounted. An `init` that had been suspended, or a loop `until ringkv init`, then formed an empty cluster. It acknowledged writes that were lost once the volumes returned,
and members that still ran with their data exited.

**Cause.** The command took a new token for the new disks, and kept its cluster ID. A repeated `init` always failed, so a retry loop never ended. The survey covered only the listed nodes.

**Fix.**

- An `init` gets one token. The nodes refuse it on other disks.
- An `init` of a formed cluster succeeds and changes nothing, which ends a retry loop.
- The survey includes the first node's `--join`.
- An empty node that a member has contacted in the last 6 s refuses an `init`. The command waits until each node has run for 1 s, in which a member without a leader contacts it twice. That finds the members that `--join` does not list.
- A node with `--cluster-id` refuses every `init`, and every other cluster.

My first version failed an `init` whose survey had kept an old answer while it waited for another node. After such a wait, the token now needs two equal surveys.

**What remains.** A new `init`, while no member runs with its data and no node has `--cluster-id`, still forms a cluster. The nodes and the command then have exactly the state of a first start, so no rule can refuse one and accept the other.
A record outside the volume would differ, but a container has no such place, and it would also refuse every deliberate wipe. `TestNewInitIsRefusedWhileEveryVolumeIsUnmounted` is the expected failure.

**Cost.** `init` takes up to 1 s longer on nodes that have just started, and 4 s longer if a join address drops packets.

**Tests.** `TestResumedInitIsRefusedOnOtherDisks`, `TestInitIsRefusedBesideRunningMembers`, `TestNodeWithClusterIDIsInNoOtherCluster`, `TestMisconfiguredNodeIsRefusedAndNothingIsLost`.
