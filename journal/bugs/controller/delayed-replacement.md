# Ranges kept two voters long after `--replace-after`

**Found by** the controller's author, a model. A developer, also a model, repeated both cases on real processes.

| trigger | before | after |
|---|---|---|
| `--replace-after 30s`, a dead node, and a restart of the leader every 15 s | Not replaced after 98 s | Replaced after 30 s |
| `--replace-after 10s`, and a disk that another program had filled | Two voters after a minute | Three voters, and the node's return once it had space |

**Cause.** The timers were only in the leader's memory. No timer ran for a full node, which reports.

**Fix.** From format version 4, the leader replicates for how long each member has been unable to vote, once a second until `--replace-after`. A new leader continues from there, but still gives a node the usual time to report.

A range whose third node has a full disk for that long gets a spare learner, if a node has the capacity. It is swapped out when the full node has caught up.
The full node keeps its arc. Replaced, it would either keep its data and miss the deletes that free it, or drop its data, take back the arc and fill again.

My first timer restarted whenever the node had space. A real node's cleaner frees a little every second, so the timer now runs until the node votes.

The first spare for a node with a full index was undone: the tester of placement, a model, showed that the copies took
three healthy nodes from 70% to 93%, and that 60% of creates failed after 7.5% more keys. Such a spare now starts only if its index stays under 80%, and deletes its copy past 95%.
The range then has two voters again, and waits another `--replace-after`. So a cluster whose nodes are all nearly full keeps two copies, and still takes creates. This ran only against the controller's model of nodes.
The grace period of 15 s after a mass failure is deliberate.

**Cost.** One small Raft entry a second during an outage. The state and its entries have a new field, `Outages`.

**Tests.** `TestNewLeaderContinuesTheReplacementTimer`, `TestSparesVoteForNodeWhoseDiskStaysFull`, `TestSparesVoteForNodeWhoseIndexStaysFull`, `TestSpareForAFullIndexDeletesItsCopyBeforeItFills`.
