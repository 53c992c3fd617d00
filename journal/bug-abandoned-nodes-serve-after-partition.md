# Abandoned nodes serve for some seconds after a partition (open)

**Found by** the author of [an earlier fix](bug-abandoned-nodes-serve-after-leave.md), a model, which left it.

**Symptom.** Abandoned nodes that kept a leader behind a partition return old values, and acknowledge writes, after it has ended.

**Cause.** They know nothing of the recovery until its leader contacts them. That leader waited 3 s between probes that each took 3 s to time out, and then for a second answer.

**Shortened.** A leader with most members stops them at the first answer, and the probes of a former member follow each other without a pause.

**Open.** The time until the next probe remains: up to 3.1 s for a former member in the simulation, and by the timers up to about 6 s for a member past `--replace-after`. A recovered minority serves 3 s longer, before it exits.

**Design.** Faster probes cannot close the gap, since a client may reach the earlier side before the recovered leader does, or throughout the partition. The client must carry the knowledge.
It would ask every configured address for its ring before it serves, and send the highest Raft group that it has seen in its `Hello`. A node of an earlier group would then be suspended. That changes the protocol and slows each client's start. A client that reaches only the earlier side cannot be protected.

**Test.** `TestAbandonedNodesStopServingWhenThePartitionEnds` has the expected failure for 100 ms. It measures 3.1 s behind a firewall that rejects the probes, and requires 4 s there and 3 s if they are only delayed.
It has no client, so the design above would need to add one.
