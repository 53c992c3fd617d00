# `status` called running nodes stopped

**Found by** the operator-tools tester, a model, on real processes.

**Symptom.** Two nodes of three started before their volumes were mounted. `status` said "start or reconnect" of both, offered `recover --accept-data-loss`, and did not mention the directories.

**Cause.** Only a leader described such a node. The command's own probes counted an answer without a node ID as silence.

**Fix.** Without a leader, the command names each node that runs with another directory, before any advice on recovery, and does not ask to start it.
An empty node that a member has contacted, or that has `--cluster-id`, no longer suggests `init` either.

**Test.** `TestStatusNamesRunningNodesWithOtherDirectories`.
