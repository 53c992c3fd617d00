# A hot key's next write

## Problem

A key had one record outstanding at a time. In a trace on 60 machines, the wait for the key's earlier write was the largest stage
of the slowest 1% of price deliveries: 35 of 145 ms. A hot key paid for a slow origin twice.

## Options

| option | result |
|---|---|
| Send an early copy of the next write, ignore its reply, and repeat it in the next batch | A prototype. It reported a write as refused that later became visible, since the copy was not counted as an attempt. It also sends each value twice |
| Independent batches in a list, with retries in order | Rejected on paper. After a preemption, repeating the first record under a new generation would replace a second one that may be saved |
| The batch grows, and remembers its earlier records | Chosen. A prototype of it dropped those records at a preemption, and so could give a write a version above a visible copy of a later write |

## Design

While a batch of plain puts waits for its first reply, the puts behind it join it, and a record for all of them is sent under the same
generation with a higher counter. That happens at most once in a quarter of the 90th percentile of latency, and at least 1 ms apart, for at most 8 earlier
records, and not while the origin's window is full. So a fast network and an overloaded cluster both keep one record at a time.
Each record chooses its own origin, so a later one also acts as a hedge. Nodes and the wire format are unchanged.

Deletes, releases, acquisitions, puts with a TTL, values over 64 KiB and keys of commits still wait. Each depends on the state before it.

## Why it is safe

1. **Nodes.** Records of one generation are ordered by their counters, and a voter already kept several pending ones, because a writer learns of a
   save before the other voters do. Phase 1 returns the highest version in a quorum, which is at least every saved one. A voter that has saved a later
   record accepts an earlier one without storing it. The earlier write is then superseded by a durable one, as a coalesced write is.
2. **No value goes back.** Only the newest record is ever repeated, under the old generation or a new one.
3. **No refused write appears.** Every operation that a sent record stands for is in the batch, and `uncertainCount` covers the attempts of all its
   records. An operation fails definitely only if that is zero. A saved record takes its own attempts out of the count, so the later
   operations can still fail definitely, as with `ErrNotOwner` after a forced acquisition.
4. **No write applies twice.** The test whether another owner came between uses the version of the oldest record that is not acknowledged.
5. **Versions follow the calls.** Each operation holds its version. After a new phase 1, those up to the newest record that it found a copy of keep
   theirs, which precede that copy. The others get counters of the new generation, which follow it.

## Checks

Half of the simulator's seeds now write a key several times within a few round trips, with cancellations. The first run failed 3 of 3,000 seeds with
"acknowledged with 1 durable copies". That was point 1: the check knew that a superseded record is accepted without being stored, but took
"superseded" to mean that its call had ended. It now counts a disk that holds the value, or a later one of the same key and generation.
`extension_test.go` has a directed test for points 2 to 5.

## Gain

[origins.md](origins.md) has the runs on 42 machines. The price class's p99 was 103 and 61 ms without overlapping records, and 69 and 63 with them,
which is within those machines' noise. With a scripted save time of 20 ms and a put every millisecond, the slowest put takes
24 ms instead of 41 (simulated).
