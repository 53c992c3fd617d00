# Splits at peak

## Problem

`bench/measure-peak.sh double-cold-reads` doubles 4 nodes with 3 million keys under 3 times the load. Its goal for the worst second's visible p99 is 200 ms.
Three runs of 0.5 gave 356, 461 and 795 ms, and three of a later build 218, 557 and 5,440. In five of the six, the join's first second was the worst.

## Trace

A temporary patch logged rings, reconciles and slow writes, with 1.5 million keys at load factor 2 on 16 CPUs of a busy machine. Four joins made three or four ring versions in 200 ms, which split 4 ranges into 18 to 21.

- **Each split ended every stream of its range.** 40 clients started 1,300 reconciles in 200 ms, and the last took 756 ms. They used 250 ms of the busiest node's loop in 1.2 s. A stream that a node ended also counted as its failure, and moved the view.
- **Each epoch stopped the writes of its range.** An origin sent no proposal until a voter had pulled the new epoch, which follows the origin's sync and three more messages. Turns of the loops took 20 to 40 ms then.
  Writes that started 50 to 150 ms after the first split took up to 383 ms, beside others of 50 ms.

## Decisions

| rule | cost |
|---|---|
| A node keeps a stream through a split while it serves every part. The watermark is that of the slowest part, and a barrier covers each in turn | None measured |
| The view uses it as the outgoing stream of each part. The parts open their own streams one at a time, 100 to 600 ms apart, or at once for a request | A change is sent twice until the last part has reconciled. If the source fails silently then, and no neighbor suspects it, the view notices after 400 to 600 ms |
| A voter keeps its subscription to proposals through a new epoch. The origin sends the ring before the first one | One ring update to each such neighbor, which may have it already |

A first version opened the next part as soon as the last had reconciled, and ended a split stream at its next request. Later splits restarted those parts, so it started as many reconciles as before.

A merge still restarts its streams, and a relay still ends its clients' streams at a split.

## Measurements

Alternating runs on an idle 32-vCPU virtual machine, with all nodes on one disk. None had a failed write or a violation. The gain of each rule by itself was not measured there.

| build | the join's first second: p99, and highest lag, ms | worst second, ms | when |
|---|---|---|---|
| Before | No result within 125 s, in the machine's first run. Not traced | | |
| | 109, 373 | 344 | Second 0, before the join |
| | 293, 448 | 293 | The join's first |
| After | 70, 128 | 270 | Second 10. A disk write had taken 3.3 to 3.8 ms in the two before, and 1 ms before the join |
| | 30, 61 | 90 | The last, with 6 ms for a disk write |
| | 47, 72 | 211 | Second 19, with 8.7 ms for a disk write |

**The goal is still missed when the disk slows down.** In four of the five runs it did so after 5 to 13 s of copies, at 650 to 1,500 MiB/s of reads and writes: a write then took 3 to 9 ms instead of 0.5, and the disk moved about 570 MiB/s.
The load alone takes 350 of those. Copies cannot yield the rest, since their floor is twice the incoming writes, and each node's window is at least a chunk for each transfer.
`TestResizeOnDisksThatSlowDownDelaysNoWriteForLong` shows it with three nodes that leave: the slowest write takes 266 ms, and the moves 4.8 s. With an initial rate and a fixed floor of 1 MiB/s, that is 139 ms and 42 s.

The run of 5,440 ms had the same disk figures, and did not recur. Its highest lag of 271 ms argues against a stopped range. Its falling staircase is that of
[an overload](../measurements/table-at-peak.md#two-neighbors-return-6160-ms), whose deficit falls on the busiest writer. That is an inference: the run has no figures by class.
