# The admission limit on a path whose latency varies

## Problem

At [a quarter of the target](../measurements/full-target.md), nodes queued their requests while their loops were half idle. Their limits were near the minimum: 550 KB, with saves of 43 ms, gave 2,100 writes/s where 4,200 were offered.
A neighbor that loses time to its host answers late whatever the load, and sometimes at once. One fast round set the base latency, the mean stayed above the target, and every round cut the limit.
The rule for a network that becomes slow did not help: the next fast round undid it.

## Decision

A standing queue delays every request, which is CoDel's observation. So the part of the mean latency that exceeds the lowest of two rounds is no queue, and the target allows for twice that, up to 200 ms.

Writes/s in the queue model of `TestVaryingDelayOfThePathCostsLittleThroughput`, of a capacity of 10,000, simulated. The delay changes every 5, 50 and 200 ms:

| mean delay | before | after |
|---|---|---|
| 10 ms | 9,833; 9,557; 9,723 | 10,008; 9,918; 9,534 |
| 20 ms | 7,521; 8,569; 8,189 | 9,996; 9,880; 8,639 |
| 40 ms | 2,636; 3,965; 5,532 | 9,994; 9,620; 8,276 |
| 100 ms, which the test omits | 1,062; 1,203; 2,810 | 9,315; **4,988; 4,641** |

The model's row of 40 ms matches the node above. A quiet client's latency in a steady overload stays at 27 to 58 ms.

**Cost:** one congested range beside two fast ones looks like variation, so its queue can grow by up to 200 ms. In the simulated bulk load of 1,000 clients on slow CPUs, 2,712 keys/s were saved instead of 3,240, in one seed.
The gain has not been measured by itself on processes.

| not built | why |
|---|---|
| A higher minimum limit | On a link of 10 Mbit/s, 2 MB are 1.6 s of queue |
| A higher fixed target | Every overload would then have that queue |
