# A node's resident memory rose throughout a soak (not reproduced)

**Found by** promisecheck's soaks, and listed by the review of tests, a model. The largest node had gone from 173 to 260 MiB in 30 minutes, rising in every sixth.

**Attempt.** `promisecheck -soak -nodes 5 -duration 27m -seed 4100` saved 5.3 million writes, on a machine with a load average of 50 to 140. The medians of its sixths, in MiB:

| series | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| The first node that never restarts | 179 | 191 | 198 | 191 | 201 | 207 |
| The second | 177 | 196 | 207 | 207 | 209 | 210 |
| The largest node | 185 | 200 | 210 | 207 | 210 | 216 |

The second half added 3 to 9 MiB, where the earlier run had added 44. Heap profiles from minute 9 on had 82 to 111 MB in use: level on one node, and 12 MB higher at the end on the other.
Between minutes 10 and 26 the first node's index grew by about 5 MB, and its buffers went both ways. A leak of under 1 MiB a minute would need a run of hours to show. Nothing was changed.

A first attempt does not count: most ranges waited for a dead node from its third minute on, because `status` then withheld the override.
During that outage the checker's own heap rose from 274 to 609 MiB. Whether the checker or the Go client held that memory was not traced.

**The cgroup tests** still do not run in CI, and were not run here: they must create cgroups, and the machine's own are not the project's to change. Version 2 is still untested.
`TestNodeStaysWithinItsMemoryUnderOverload` checks the same limit without a cgroup.
