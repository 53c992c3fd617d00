# Hedges of large values took most of a shared uplink

**Found by** the core tester, a model, on real processes. 0.5 has it too.

**How it showed.** 20 clients each repeated a put of 3 MB over one uplink of 100 Mbit/s, which allows 160 in 40 s. They saved 23, with 180 hedges, on idle nodes.

**Cause.** The full link made probes late, and a suspected node's values were hedged although it acknowledged their bytes. And each lost segment silenced one connection for longer than the 40 ms that count as a failed link.
That limit stood for the cost of a duplicate at 1 Gbit/s. Each duplicate made both worse.

**Fix.** Only a node's report replaces the check of the link; the client's own late probe does not. The silence must also last as long as the client's large values have lately taken to arrive, up to 2 s. That is forgotten within 32 s.

| clients, on 100 Mbit/s | saved, before | after | hedges, before | after |
|---|---|---|---|---|
| 20 of 3 MB | 23 | 109 | 180 | 56 |
| The same, with queues of 5 and 500 ms | 44, 67 | 119, 124 | 135, 107 | 35, 42 |
| 40 of 1 MB | 108 | 362 | 470 | 134 |

Each figure is of one run. Those from before in the last two rows are the tester's.

**Rejected.** A bound of 5 s instead of 2 s saved no more.

**Cost.** After a slow transfer, a large value leaves a silent node that no neighbor reports after up to 2 s.

**Not covered.** Saved values take about 70% of the link, against 94% with 5 clients, and up to 3 puts of a run still time out. The remaining hedges were not traced: a new client has measured no transfer yet, and repeated losses can silence a connection for over 2 s.

**Test.** `TestLargeValueIsNotHedgedWhileItsFullUplinkLosesSegments`.
