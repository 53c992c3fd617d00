# `put` fenced a running writer just after a restart

**Found by** the operator's tester, a model, as a lead.

**How it showed.** Eight agents ran while all three nodes restarted. `put` without `--force`, started with the nodes, fenced all eight within four restarts, and `writer list` called some `idle`.
The same happened just after every node that knew the writers had left. `import`, `writer close` and an agent without a stored epoch use the same check.

**Cause.** A node knows a writer only from its connection. The commands took "not connected" as final while the clients were still in their backoff.

**Fix.** For 3 s after a restart or the removal of a member, a node reports the remaining time. If most nodes do, the check repeats for 3 s, or until it finds the one name that it asks for.

**Rejected on paper.** Delaying the node's reply: earlier commands and agents give up after 1 s. Waiting for every open name: each crashed zone would delay these commands permanently.

**Cost.** One more request to each node, and a wait of up to 3 s at those times. A new cluster has no wait. `CommandReply` has a new field, and both the node and the command must be upgraded.
A process that is paused or cut off for longer is not connected, and counts as `idle` as before.

**Tests.** `TestCommandsWaitForRunningWritersAfterAFullRestart` and `TestOnlyARestartOrARemovedNodeStartsAReconnectionWait`.

## Short timeouts

The wait counted against the caller's timeout, so one of 3 s or less always failed during it. A tester of the fixes, a model, showed that on real processes.

**Fix.** The wait extends the deadline by its own length. With `--timeout 1s` just after a full restart, `put`, `writer list` and a new agent failed before the fix and succeeded after it.

**Cost.** Such a command can run 3 s past its `--timeout`, and an interrupt after that timeout takes effect when the wait ends. `writer close --force` has one timeout for its list and another for its closes.

**Tests.** `TestWriterCheckAfterARestartSucceedsWithAShortTimeout` and `TestOpenAfterAWaitHasTheRestOfItsTimeout`.
