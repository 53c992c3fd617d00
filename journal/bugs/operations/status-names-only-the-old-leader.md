# During an upgrade, `status` named only the old leader

**Found by** the tester of the operator's tools, a model, on real processes.

**How it showed.** With 4 of 5 nodes on the older release, the warning named one.

**Cause.** An older leader does not report its members' releases, and the command learned them only from the nodes that it called.

**Fix.** Under such a leader it probes every member that has answered the leader.

**Cost.** One connection to each running member, until the leader is upgraded.

**Tests.** `TestStatusProbesEveryRunningMemberUnderAnOlderLeader`.
