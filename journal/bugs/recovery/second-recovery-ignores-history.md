# A second `recover` ignored the writer history from before the first

It broke the promise of [the writer history](recover-loses-ends-of-names.md). No release has that history.

**Found by** the tester of writer names, a model, on real processes.

**How it showed.** Names were retired, closed and lapsed. One `recover` kept them, and a second, without any replica, lost all three although every survivor had them on disk. The retired name could be opened.

**Cause.** `getRecoveryPosition` started no earlier than the newest Raft group. But the table with which a group starts is only in its replicas.

**Fix.** The position is that of the node's replica, or zero without one. Epochs rise across groups, so a name still keeps its latest entry.

**Cost.** A node without a history may have to pull one, of up to 1 MiB.

**Test.** `TestRecoveryWithoutReplicaKeepsTheHistoryFromBeforeAnEarlierRecovery`.
