# During an upgrade, nothing named a node's wait or its override

**Found by** the upgrade tester, a model, on real processes.

**How it showed.** One node crashed while another restarted for its upgrade, and 37 of 100 writes failed. The upgraded node's log referred to `status`, which said to keep the voters running.

**Cause.** Only the leader described a node's wait for an absent holder, and a leader of `544aa63` knows of none.

**Fix.** Under such a leader, `status` asks the running voters of each unwritable range, with the command `describe-disk-wait`. The node's log also names the remedies.

**Cost.** One more request to each of those voters, and at most 1 s. The `status` of `544aa63` does not send it.

**Tests.** `TestStatusAsksVotersForDiskWaitsUnderAnOlderLeader`, `TestNodeDescribesItsDiskWaitWithoutTheLeader`.
