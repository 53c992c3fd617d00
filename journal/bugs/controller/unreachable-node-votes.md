# A node that accepted no connection became a voter, and the cluster was `healthy`

**Found by** the operator tester, a model, on real processes.

**How it showed.** A fourth node behind a firewall, or with a wrong `--advertise`, voted in 4 of 5 ranges. `maintenance start` of another node said "safe to stop", and `export` then found no quorum.

**Cause.** A node dials its leader and its neighbors, and every check of health used those connections.

**Fix.** The leader dials the advertised address of each new session, and then periodically, and compares the disk ID. The other controller replicas dial the leader's.
A node joins only after a successful probe. A member is a problem in `status` until its first success, and after two failures in a row, which took 8 to 12 s on real processes. `maintenance start` does not count it as a remaining voter.

**Not chosen.** Probes by `ringkv status` would fail through a tunnel to one node. Demoting such a member would let a failure of the leader's resolver demote every node, whose votes still save writes.

**Cost.** The leader opens up to 16 connections a second to healthy members, so with 1,000 nodes a new firewall rule shows after about a minute. A stuck joiner makes the cluster unhealthy until it is stopped.
With [the fix of slow joins](join-backs-off-at-new-nodes.md), on 1,000 simulated slow machines and one seed, `init` takes 46 s instead of 39 s, and a join of 900 nodes 59 s instead of 44 s.

**Tests.** `TestNodeJoinsOnlyOnceItsAddressAcceptsConnections`, `TestMemberThatAcceptsNoConnectionIsAProblemAndBlocksMaintenance`, `TestRestartedMemberIsNeverHealthyBeforeItAcceptsAConnection`.

## A member kept its votes for good

New clients reached only two voters of its ranges, so one more failure left `export` without a quorum.

**Fix.** After `--replace-after` its arc goes to its neighbors, under the limits for a dead node: three nodes and racks remain, the data fits, and at most 40% of the nodes are silent or unreachable.
It is not demoted. A planned move takes its votes, so no range has fewer than three voters, and a leader with a broken resolver costs only copies. Its controller replica and leadership move too.
It stays `up`, `status` names it, and it takes back its arc after a successful probe. A learner that cannot connect to it reports a cut link, of which the replaced node is the end that counts as down.

**Cost.** Every replaced node now returns only after a probe. A new leader or session restarts the timer.

**Tests.** `TestMemberThatAcceptsNoConnectionLosesItsVotes` and those after it in `reachability_test.go`; `TestVoterThatAcceptsNoConnectionIsReplaced`.
