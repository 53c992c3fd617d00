# Commands took a running zone for stopped while its relay restarted

**Found by** the operator tester, a model.

**Symptom.** Within about 200 ms of a relay's SIGTERM, `delete --prefix` without `--force` deleted a running zone's keys, and `put --writer` fenced it. `writer list` said `idle`.

**Cause.** The check believed the nodes' lists of connections, and waited only after a node's restart or for an epoch that no node had heard of. All connections of a relayed client end together.
It ignored leases. For the owners of the keys that a command displaces, it did not even know which names were open.

**Fix.** The check reads the controller itself. An application's live lease means running. Any other open epoch runs until no node has listed it for 3 s.
The nodes' highest announced epoch, which used to spare that wait, is deleted: no node can tell a crash from a change of relay.
A tool's lease does not count, since an interrupted import could not be repeated for up to 13 minutes; a tool gets the 3 s.
A command remembers the epochs that it has waited for, or it would wait again for each batch of keys.

**Cost.** A command on a crashed writer's name or keys waits 3 s once, and so does `writer list` while any such name is open. With a lease it is refused until that lapses, and so is an agent without a stored epoch.
A writer without a lease whose only relay stays down for longer still counts as stopped.

**Tests.** `TestCommandsRefuseALeasedWriterThatNoNodeLists`, and `TestWriterCheckWaitsOnceForEachUnannouncedEpoch`, which replaces a test that required no wait for an announced epoch.

**Adapted script.** `restore-skips-ephemeral-key` restores before the lease of a killed zone has lapsed, so its copy passes `--force`, and is otherwise unchanged.
