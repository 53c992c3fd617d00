# The reproductions of earlier faults, run on 0.5

Testers of earlier releases left 206 scripts. Each starts real processes and fails on its fault, and 124 have a control that leaves out the trigger.
Someone who wrote none of the product ran all of them on `5c4fe981`, 26 at a time, each in its own network namespace. The machine's load average was 128 to 247, on 18 CPUs.
A first pass on `18620aba` had the same exceptions, apart from those of timing.

| result | scripts |
|---|---|
| Passed unchanged | 182, of which 3 only when repeated on reserved CPUs |
| Passed as an adapted copy | 18 |
| Require what a stated limit excludes | 5 |
| **Failed** | 1, now a known issue |
| Not run | 0 |

110 controls passed unchanged, and 12 as adapted copies. The control of `release-archive-lacks-upgrade-steps` exits before its check. The control of `moved-replica-counts-as-stopped` cannot finish its set-up.

## The failure

`slow_node_outage` slows a node's link to 10 Mbit/s, and kills its neighbor 12 s later. Writes then waited for 30 s in **5 of 10 runs**.

| CPUs | load average of the machine | failures |
|---|---|---|
| Shared | 142 to 187 | 3 of 4 |
| Reserved, three runs at once | 160 | 2 of 3 |
| The same | 93 to 97 | 0 of 3 |

`18620aba` passed 4 of 4, at 124 to 127, so these runs neither show nor exclude a regression. Later runs found none: side by side at a load of 150 to 200, `c03fa2e5` failed 1 of 8 and `4a8fea09` 2 of 8. In the one failed run whose ring was read, the slow node lagged by 12 s and still voted.
The likely cause, which was not traced on the processes, is the [remainder of the rule](../decisions/lagging-voters.md#a-link-that-nearly-suffices): it needs neighbors whose writes take under two syncs plus 4 ms, and busy CPUs take that evidence away.
The simulator has the same outage with a round trip of 20 ms, and not with 6 ms. That is the test of the known issue.

## A fault that is fixed

A load program of random runbooks got 200 from `/ready` of a node without a vote, in both of its runs with seed 2. The controller marks a replaced node as up one ring version before it gives it ranges, and a node with no range "served all of its ranges". 0.4 does the same.
`ae83ef63` requires a range. A first test restarted the node, and passed without the fix. The final one cuts the node off, and fails 4 of 6 seeds without it.

## Adapted copies

**Five scripts exited with 0 and tested nothing.** They ignore the exit code of `recover --accept-data-loss`, which is a usage error without `--save-to`. They count only as their copies.

| script | what changed | the copy |
|---|---|---|
| `recover-ignores-reachable-leader` | `recover` needs `--lost` and `--save-to` | The command is refused, and nothing is lost |
| `recover-in-minority-erases-majority` | The same | The minority recovers. The majority keeps all keys, and its scan must succeed |
| `recover-undoes-retirement` | The same | The name stays retired. Clients that reach both sides fail their writes until the recovered node is stopped, as the runbook for a mistaken recovery requires, so the copy stops it |
| `two-recoveries-share-group-number` | The same | Both pairs recover and resume. One stops and names the recovery, which the original allows |
| `delayed-recover-restarts-controller` | The same | It delays the request that has the token. The replay has no effect |
| `corrupt-value-blocks-recover` | The same, and `resume` | It also requires exactly 1,999 keys |
| `highest-generation-blocks-foreign-keys`, `undecodable-value-stalls-views` | Wire format 3 is gone | They speak format 4. Both writes are refused |
| `mixed-cluster-recreates-sold-key`, `mixed-cluster-reports-close-as-lapse`, `rollback-reissues-writer-epoch`, `unfinished-upgrade-cannot-roll-back` | Only 0.4 upgrades live | Old nodes and the clients are of 0.4 instead of 0.2 |
| `purged-key-version-goes-back` | `0.0` means no version (O7) | It skips `0.0`, creates the key again, and requires a higher version |
| `new-addresses` | A move of all nodes needs `--moved-from` | It passes that flag |
| `disk-rule-omits-checkpoints` | The rule for a disk | 3 million keys fit in the present rule's 1,565 MiB |
| `either_node_does_not_help`, `player-restore-breaks-trade-recipe` | The manual's advice | See [below](#an-earlier-run-of-the-18-scripts-for-04) |
| `learner-restart` | The copy ends in 4 s, before the first fault. Under load the script exceeds its 170 s | Three times the keys: 22 s undisturbed, and 40 s disturbed |

## Limits

| script | limit |
|---|---|
| `small-cluster-restart`, `chown-makes-one-failure-an-outage` | Restarted nodes wait for an absent one (D1, D2). Copies that then run `recover --disks-not-restored` pass |
| `moved-replica-counts-as-stopped` | Its set-up needs writes from a node that restarts while a voter is cut off (D1). It failed likewise with `--moved-from` |
| `restored-memory-snapshot-votes` | A virtual machine that is restored with its memory served 100 old values of 100, with a low lag. The cluster then needs `recover` |
| `rolling-upgrade-advises-data-loss` | 0.5 [converts a directory of 0.1 at once](../decisions/previous-release-only.md), so that node cannot go back. **It could in 0.4.** `status` still names the versions, and advises no loss |

A copy of the last with 0.4 as the old release could go back in both runs. In one, `status` did not name the old nodes. Only a leader of 0.5 has that warning, which the manual now says.
`rejecting-firewall-counts-as-stopped` counts as passed, but checks only its reads: the cluster ends up waiting for `recover` (D4), which the script accepts.

## Failures under load

| script | on shared CPUs | on reserved CPUs |
|---|---|---|
| `prefix-load-stalls-loaded-keys` | A lag of 4.5 s, and of 7.5 s in the first pass | 65 and 60 ms |
| `large-value-burst` | A lag of 3.1 and 1.1 s | 0.4 and 0.3 s |
| `expiry-aborts-writer-scan` | In both passes, a put of its set-up outlasted its TTL, and so had an unknown outcome | 0 of 114 and 0 of 222 scans failed |
| `stress/many-prefixes`, first pass only | A p99 of 71 ms | 7 ms |
| `agent_async_flood`, first pass only | A median of 768 ms | 4 ms, and 11 ms on two CPUs |
| `writer-watchers-overload-leader`, first pass only | A lag of 2.0 s | 0.2 s |
| The control of `refused-watch-stalls-loaded-keys`, first pass only | A lag of 1.3 s | Not run; it passed in the second pass |

## The testers' load programs

These are not in the counts. Client histories, writers, views, replication, power losses, storage, the agent with the C library, the comparison with Valkey and the rotation of an authority found no violation. 134 bad inputs crashed nothing.
The history seeds 9105 and 9106, which had failed earlier, passed for 40 s each in the first pass. The scenarios that only print figures were not run. Two programs needed a copy:

- **Zones in Go and C#** that follow an earlier manual stopped saving 11 of 40 players. An adopter had taken and deleted each player's presence key, so the adopted name's next commit of that key was refused. The upgrade steps name this change. The copy acquires the presence key with the player, and passes. Its Python zones did not run, for lack of their client.
- **Random runbooks** replace a disk while a neighbor crashes, after which the ranges wait (D1). The copy runs the `recover --disks-not-restored` that `status` prints, and loses nothing.

## Upgrades and stored data

| check | result on `5c4fe981` |
|---|---|
| The rolling upgrade from 0.4 under its clients, with 3 and 5 nodes, by TERM and KILL | No call failed in 4 of 4 runs |
| The compatibility tests | Passed |
| 5 nodes of each of 0.1 to 0.4, stopped by TERM and by KILL, and 0.4 one node at a time | 9 of 9 runs passed |

In the last, the old binary made 12,000 puts and deletes of up to 400 KB, with TTLs and a commit from 0.2 on, and a backup. After the upgrade steps, every key had its value, owner and version, and the TTLs remained.
The backup gave a new cluster the same values, owners and TTLs. The writer then made 6,000 more writes, which survived a kill of all nodes.

## An earlier run of the 18 scripts for 0.4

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
