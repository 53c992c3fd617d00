# A controller replica appended a leader's entries to another history

**Found by** the reviewer of the tests, a model, on real processes.

**How it showed.** Of three nodes, C is down. A and B start on older copies of their directories, and C returns. A then starts on its original directory,
and exited at every start: `apply controller entry 72: delta applies to ring version 7, not 5`. So `recover` gave up A, which was intact.

**Cause.** Only A's original knew of B's lost writes, so B and C elected a leader in a term that had already had one. Raft compares logs by index and term alone.
It took A's log as a prefix of the leader's, and appended to it. The entries could as well have applied without an error, to a different state.

**Fix.** Each replica stores which process led each term of its log, and a leader sends that with its appends and snapshots (`term_leaders.go`).
A replica that knows another leader for one of those terms discards itself, as it does when a committed entry has another term. The node keeps running, with its data.

`status` then said "check the network", because all nodes ran. It now names each node without its replica, and advises `recover` if most are lost.
In the reviewer's script, `recover` then gave up no node, and the newest value survived.

**Not built.** A random step in the term at each election makes a repetition only unlikely, and needs the library's election to be intercepted.
Discarding the replica when an entry fails misses the entries that apply without an error, and one bug in an entry would discard every replica.

**Cost.** 16 bytes in each append, and one field in the replica's header. Earlier releases ignore both, so the terms that they led are not checked. Nor are those before a replica's log, or before its last 64.
The controller [still needs `recover`](witness-of-rollback-ends-leader.md).

**Tests.** `TestReplicaFollowsNoLeaderWhoseLogReusesItsTerm`, `TestRecoveryIsAdvisedIfMostRunningNodesHaveLostTheirReplicas`.
