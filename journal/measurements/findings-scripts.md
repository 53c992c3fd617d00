# The reproductions of 0.4's faults, run on 0.5

Models that tested `0b590d3` left 18 scripts. Each starts real processes, fails on its fault, and has a control that leaves out the trigger. They ran one at a time on `3bd26bca`, on a shared machine
at a load average of 30 to 130. **Every control passed.** With the trigger, 15 passed unchanged, one showed a fault that is now fixed, and two test advice that the manual no longer gives.

| script | result with its trigger |
|---|---|
| `slow_node_outage` | **Failed**, three times of three: writes waited for 30 s. After the [fix](../decisions/lagging-voters.md#a-link-that-nearly-suffices), the slowest took 1.4, 1.0 and 0.1 s, and under 0.1 s with a slow CPU instead |
| `reload_storm` | All 400 clients loaded in 71 s, against 29 for the control. With the [present rule](../decisions/load-progress.md#a-link-for-each-node), in 39 against 29 |
| `duplicate_loads` | 1.16 times the keys and values, and then 1.13 |
| `agent_async_flood` | The other connections' median was 2 ms |
| `either_node_does_not_help` | **Adapted.** It requires that starting the node that stopped last is enough, which the protocol cannot allow. The copy starts the nodes that `status` then names, and requires that every range is writable 20 s later and that the old advice is gone. It passes |
| `writer-watchers-overload-leader` | 400 lists, no failed write, and a lag of 0.2 s |
| `dead-name-server-blocks-connections` | The command succeeds, and the node is ready |
| `slow-lookups-cut-nodes-off-from-leader` | No zone is fenced |
| `rolling-update-outruns-dns` | None of 187,968 writes failed |
| `agent-clients-exhaust-descriptors` | The connections past 768 get `OVERLOADED`, and no write fails. The control's 900 connections pass that limit too |
| `vanished-client-keeps-its-lease` | The lease of 2 s lapsed after 4 s |
| `player-restore-duplicates-item` | The import is refused, and names the item. With `--exact` it gives the backup's state |
| `player-restore-breaks-trade-recipe` | **Adapted.** It follows the trade of the 0.4 manual, which still destroys gold. The copy pays by a [message](../../docs/messages.md#a-trade) through an agent, and restores the payer with `--exact`. 500 are paid and 500 received |
| `staging-silences-outage-alert` | The alert is pending |
| `csharp-dispose-rethrows-handled-error` | The program exits with 0 |
| `commit-error-names-wrong-key` | The error names the refused key |
| `acquire-of-new-key-is-reported-as-delete` | No deletion is reported |
| `release-archive-lacks-upgrade-steps` | The archive for Linux on amd64 has the changelog |

The first had passed when its rule was written. Nothing in the test suite had a link that was only slightly too slow, so no test showed when that stopped.
