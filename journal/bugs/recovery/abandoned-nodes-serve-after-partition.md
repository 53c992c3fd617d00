# Abandoned nodes serve for some seconds after a partition (a limit)

What this file calls open is now a stated limit. [limits.md](../../decisions/limits.md) has the proof and today's tests.

**Found by** the author of [an earlier fix](abandoned-nodes-serve-after-leave.md), a model, which left it.

**Symptom.** Abandoned nodes that kept a leader behind a partition return old values, and acknowledge writes, after it has ended.

**Cause.** They know nothing of the recovery until its leader contacts them. That leader waited 3 s between probes that each took 3 s to time out, and then for a second answer.

**Shortened.** A leader with most members stops them at the first answer, and the probes of a former member follow each other without a pause.

**Open.** The time until the next probe remains: up to 3.1 s for a former member in the simulation, and by the timers up to about 6 s for a member past `--replace-after`. A recovered minority serves 3 s longer, before it exits.

**Why no rule closes it.** Take two runs with the same partition. In one nobody runs `recover`, so the side with a leader and its quorums must serve. In the other `recover` runs, and the partition ends.
Until a message from the recovered side arrives, the abandoned nodes and their clients receive the same in both runs, so they serve in both. A rule can only send that message sooner.

| option | why not |
|---|---|
| A client with the recovered ring refuses the earlier nodes | It does already: it ignores a lower ring version, and they are no voters in its ring. The clients at risk have never seen that ring |
| Such a client informs them | It has no request for them, so it would have to probe as the leader does. The client of a recovered minority must not stop the majority either |
| A client asks every configured address before it serves | That covers no running client, and a silent address would delay each start |
| Probes every 50 ms | The nodes that a correct `recover` gives up never answer, so the probes would never end. The writes that were acknowledged during the partition are missing either way |

**Test.** `TestAbandonedNodesStopServingWhenThePartitionEnds` has the expected failure for 100 ms. It measures 3.1 s behind a firewall that rejects the probes, and requires 4 s there and 3 s if they are only delayed.
