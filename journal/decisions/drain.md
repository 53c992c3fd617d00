# Stopping a node

On SIGTERM a node keeps replicating for 300 ms. Meanwhile it answers each client message with a suspicion of itself, and refuses
new writes as not appended. A fixed period needs no count of open work, and exceeds the 200 ms between an idle view's pulls.

The first version flushed its store and then closed its connections. For that time it looked paused, which costs clients a timeout
where a closed socket costs nothing. It now closes the connections first. That change was not measured by itself.

A script restarted each of 6 nodes in turn under `helmsgate-small` without its fault, and waited for `ringkv status --wait` between
nodes. The machine was shared and overloaded (load average 42 to 87 on 32 vCPUs), so the latencies are mostly noise. No write failed
in any run.

| version | load factor | signal | visible p99, ms | slowest sample, ms |
|---|---|---|---|---|
| First | 1 | SIGTERM | 148, 4,664, 847 | 1,305, 11,698, 7,223 |
| First | 1 | SIGKILL | 137 | 1,245 |
| Connections first | 0.4 | SIGTERM | 47, 28, 12 | 258, 322, 221 |
| Connections first | 0.4 | SIGKILL | 60, 20, 22 | 403, 331, 374 |

The last two rows ran alternately. They show no clear gain of the drain over a crash, which clients already handle by hedging.

In two runs of the first row, some views lagged for 5 to 10 s after restarts. I blamed the silent close, which was wrong. The 4,664 ms run
also reported one violation, caused by the script: it stopped a node during the final `ringkv verify`, which rightly found that node unreachable.

## Why views lagged for seconds

The script became `bench/workloads/faults/rolling-restart.json`, and a temporary build logged the phases and the end of every reconcile.
A lag of 6 s recurred, starting 4 s **after** the last restart, when other jobs took the CPU. So restarts were not the cause.

**Views moved between voters that were all stale.** When a range's barriers take over 600 ms, every voter reports a stale lag. A view left
its source for a voter whose own report had expired, heard the same, and left again. Each move began a new reconcile, and the lag recovers only at the end
of one. In a traced run, 885 of 1,044 aborted reconciles had this cause, and 114 were aborted by the move back to the preferred source.
A view now leaves a stale source only for a voter that has answered a read after a barrier, and does not rebalance during a reconcile.

**A node compared 256 keys in each loop iteration, however long the iteration was.** Reconciles took 0.6 to 1 s while saves took 15 ms, and 3 s on a
busier machine. Loads now get one more slice for each 500 µs that other work took. A loop with shorter iterations behaves as before.

The four builds ran in turn, with 6 restarts in 32 s, in a tmpfs, at a load average of 45 to 83 on 32 vCPUs. The other jobs' load dominates, so each
cell lists the runs in the same order, beside the worst second's save p99 as a measure of that load. No completed run failed a write. An earlier, shorter run with neither change had a lag of 9.3 s and 3,749 aborts.

| build | worst save p99, ms | highest lag, ms | median reconcile, ms | aborted reconciles |
|---|---|---|---|---|
| Neither change | 1,409, 308, 215 | 2,694, 1,106, 1,106 | 269, 124, 225 | 449, 12, 3 |
| The view's only | 818, 642, 64 | 2,850, 1,953, 1,033 | 177, 203, 160 | 15, 14, 4 |
| The node's only | 763, not completed, 251 | 2,751, 36,924, 562 | 139, none, 96 | 234, about 10,000, 23 |
| Both | 104, 2,231, 225 | 643, 3,679, 629 | 148, 136, 86 | 0, 317, 45 |

The node's change shortens the median reconcile by about a third. The view's change removes most aborts in the runs with stalls, but this table cannot separate its effect on the
lag from the noise. Each has a deterministic test: `TestViewStaysWhileEveryVoterIsStale` and `TestLoadCatchesUpAfterALongLoopIteration`.

At commit `fc19599`, which also has the feed changes of [scale.md](scale.md), four runs of the whole workload on the disk failed no write. Their highest lags were 0.86, 0.73, 0.99 and
1.76 s, as the load average rose from 45 to 85. The first run of that workload, before the changes, had 3.07 s.

## Pulls that never drained

Eight runs with only one or neither change ended before their restarts had, at load averages of 46 to 157; two of them were pinned to 8 cores. In two, the first restarted node was
never ready again. In the traced one, above, no view's barrier completed for 35 s, and cursors fell out of the retained log. My guess was that a pull of
1,024 keys never drains once its round takes a few hundred milliseconds. Both had the old view and the new node, so the larger slices may have added to the load.
A directed test then reproduced that ceiling, and the page now grows; see [write-path.md](write-path.md). The overloaded runs were not repeated.

## A rolling restart under load

Each of 6 nodes was restarted twice under 15,000 writes/s, each as soon as the last was ready (`workloads/faults/rolling-restart.json`, `--data-share 0.01`).
In four runs on a shared 32-vCPU machine with a load average of 45 to 85, no write failed, and the highest lag of any view was 0.7 to 1.8 s.
