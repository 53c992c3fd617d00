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

In two runs of the first row, some views lagged for 5 to 10 s after restarts. The cause was not found: it may be the silent close, or
views reloading on a saturated machine. Load factor 1 has not been repeated since the change. The 4,664 ms run also reported one
violation, caused by the script: it stopped a node during the final `ringkv verify`, which rightly found that node unreachable.
