# Under a saturating load, pulls that fell behind never caught up

**Found by** a developer, a model, on real processes, while trying to reproduce three stalls of unknown cause: saturating creates, an overload that did not clear, and a node that was silent during a bulk load.

**How it showed.** 48 clients created 10.56 million keys on 3 nodes, with up to 960,000 in flight. After about 90 s no node completed a barrier any more. All three lost their cursors three times,
and lagged by over 150 s when the load ended. No write failed.

**Cause.** A pull omits the entries of proposals that the puller has, but a node remembers only the last 131,072. A pull that is later lists every key, in pages of at most 8,192.
Admission kept the loops saturated, so a page's round trip added more entries than the page removed. A resync runs only between pulls that reach the end, so it starved too.

**Fix.** While a range has completed no pull for 200 ms, and every answering neighbor has further pages or is being resynchronized, the node holds its admission limit at the minimum.
Writes go on, and each round trip lists many more keys than it admits. For up to 1 s after that, it also waits for a voter that is still behind in its own log.
The first version did not: two nodes caught up, resumed at full rate, and left the third behind. The test showed that after an unrelated change. The last row below is of the final version, and the other two "after" of the first.

| real processes, load average 50 to 140 | highest lag of a node, sampled every 4 s | time for the load |
|---|---|---|
| 10.56 million keys, before | over 150 s, at the end | 244 s |
| The same, after | 1.45 s | 254 s |
| 4.8 million keys, each node paused once for 2 s, before | 3.5 s | 160 s |
| The same, after | 0.97 s | 129 s |
| 10.56 million keys on a quieter machine, before | 98 s on one node, 48 s on a second | 163 s |
| The same, after | 0.83 s | 152 s |

Each row is one run on a shared machine, so the times show only that the cost is not large. Lag can still pass 1 s briefly under such a load.

**Not reproduced.** In these runs the creates never stalled and no node was demoted. Four runs of `ringkv-overload` with 1 KB values all had normal lag 6 s after the spike, and under 1 s during it.
Their spikes saved only 34 to 51% of capacity, with 2 threads for the generator of ten times that load, so that figure says little. The earlier overload that did not clear, with a lag of 11 s, fits this cause, but that is not shown.

**Wrong guess.** Pausing each node for 2 s does not start it reliably.

**Test.** `TestPullsThatFellBehindCatchUpUnderASaturatingLoad`.
