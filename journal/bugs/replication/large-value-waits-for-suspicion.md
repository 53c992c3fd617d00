# A large value waited for a node that only clients cannot reach

**Found by** a developer, a model: `TestFailedNodeDelaysNoSaveForLong/cut_from_clients` failed once after an unrelated change.

**How it showed.** That test failed for 25 of 150 seeds, with 204 to 442 ms for a value of 70,000 bytes. On real processes, with an agent's packets to one node dropped,
such `SET`s took up to 316 and 379 ms in two runs, and those of 1,000 bytes up to 29 and 37 ms. No write failed.

**Cause.** `shouldHedge` repeated a value of over 64 KiB only once its node is suspected. Neighbors report a dead or paused node within milliseconds, but they still reach this one.
So the client must find it silent, and then wait 200 ms for a probe. Later writes avoid the node, so the test fails only if its first large put, one in six, goes there.
Any change to the simulator's order of events can therefore make it fail.

`e5c9a730` hit it, and raised that test's bound to 450 ms. The bound is 50 ms again.

**Fix.** A node acknowledges the bytes of a large value as they arrive, so a slow link is not silent. After 8 ms without a byte, the writer probes that node and the hedge's target.
It hedges after 16 ms if only the target has answered. Both times grow with the value, by its transfer time at 1 Gbit/s. A healthy write sends no probe.

| option | result |
|---|---|
| Hedge every size by its age alone | Rejected on paper: a value in transit on a slow link looks the same, and the hedge doubles that link's load |
| Silence alone, without probes | Rejected on paper: a node that waits for its disk is silent too, and so are all nodes if the client's own link has failed |
| Check the link only at the usual hedge times | 64 ms in the burst of 64 puts, since those times double. The check now sets its own next time |

The simulator acknowledged only whole fragments of 64 KiB, so a client's link of 1 MiB/s caused 14 false hedges in 12 puts. It now acknowledges each segment, as the transport does.

| longest put | before | after |
|---|---|---|
| `cut_from_clients`, 150 simulated seeds | 442 ms; 25 fail | 20 ms |
| 64 puts at the cut, 150 simulated seeds | | 38 ms |
| Real processes, 70,000 bytes, a node drops the client's packets; 3 alternating runs | 283, 282, 820 ms | 20, 21, 19 ms |
| The same runs before the cut: median of 200 puts, with no hedge | 1.61, 1.56, 1.66 ms | 1.45, 1.62, 1.60 ms |
| 20 puts of 200,000 bytes, one node behind 10 Mbit/s; 1 run | 862 ms, 4 hedges | 53 ms, 9 hedges |
| The same with the client behind 10 Mbit/s; 1 run | 774 ms, 7 hedges | 565 ms, 5 hedges |

**Cost.** A link that delivers in bursts over 16 ms apart gets a hedge, as in the fifth row.

**Tests.** `TestNodeCutOffFromClientsDelaysNoLargeValue`, `TestLargeValueIsHedgedSoonAfterItsLinkFails` and `TestLargeValueIsNotHedgedBesideASlowPart`.
