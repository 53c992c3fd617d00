# Design review

A model that wrote none of the system reviewed the code against the conventions of [contributing](../../docs/contributing.md).
It read the client, the write and read paths of a node and the server in full, and the main files of storage, the controller,
transport, the agent and the commands. The simulator, `promisecheck` and `bench` got only the tools: `deadcode`, a search for
identifiers and fields that nothing reads, a duplicate finder, golangci-lint with extra linters, and a list of all words in identifiers.

## A lost key could be created again

`Put` creates an absent key, unless the writer once owned it: then another owner has deleted it, and the writer's copy is stale.
The writer forgot that it had owned a key in two cases, and its next write then succeeded with the stale contents.

1. The key left the cache of 1,048,576 keys. The option's comment said so, but the comment of `Put` and the client guide did not.
2. A `Release` ended with an unknown outcome. The guide says to repeat it. If the next zone had acquired and deleted the player
   meanwhile, the repetition brought the player back. The code treated a release like a delete, which may itself be why the key is absent.

No history check could see either, because a later write may legally create a deleted key. Each has a directed test that failed before the fix.

| option for evicted keys | result |
|---|---|
| Never evict | About 150 bytes and the key, for every owned key. |
| A Bloom filter of fixed size | Not built: as it fills, valid creates fail with `ErrNotOwner`. |
| Refuse a create if the slot's floor has risen | Not built: any purge in the slot raises the floor, so valid creates fail. |
| Keep a 64-bit hash of each evicted owned key | Chosen: 23 to 38 bytes a key (a Go map of 1 to 8 million hashes), and no cost before the first eviction. |

The hash goes when the writer deletes or releases the key, or closes. `ringkv import` reopens its writers every 4 million keys to stay bounded.

## Latency histograms

The metrics were sums and counts, which hide the 99th percentile. A Prometheus histogram would put atomics on the write path and
Prometheus into the client, so `internal/latency` is a plain array that a scrape copies. With random samples, a binary search of its
25 bounds took 26 ns and a linear one 14 ns (one run each). The client also reads the clock twice more for each write.

CPU time for each of 1 million writes of 100 bytes, with the client and 3 nodes in one process on a busy machine, alternately:

| | µs in five runs |
|---|---|
| means | 46.6, 43.7, 44.5, 44.9, 34.0 |
| histograms | 44.4, 41.6, 44.5, 42.3, 32.5 |

The cost is below the noise.

## Structure

| finding | change |
|---|---|
| A `Flush` that timed out stayed in the writer's list until its writes completed, so an outage grew the list without bound. | It is cancelled. |
| Steps 2 and 4 of a write were in the copy path's file. | `replica/append.go`. The architecture page names each step's functions. |
| The largest files of the root package, `writer`, `view` and `wire` had three or four jobs each. | Split by job. |
| The public client had two functions that wait for the loop, with different cancellation. | One, `callLoop`. |
| Jitter was written four times, the test for a running node four times, and the blocks of message kinds in two other packages. | Once each, in `eventloop`, `ring` and `wire`. |
| `/ready` and the metric `ringkv_ready` each had their own test, and came to differ for a node in maintenance. | One function. |
| Nothing enforced that state machines do no I/O. | A `depguard` rule. |
| Two session methods were never called. `deadcode` missed them, because it counts every method that reflection could reach. | Deleted. |
| `go.mod` marked every requirement as indirect. | Tidied. |
| Everyday words: fact, obstacle, verdict, stuck, accuser. | Renamed. |

Imports run one way. No stub and no test without an assertion was found. The duplicate finder's longest matches are import blocks,
message definitions and metric lists. Every name, flag and JSON field of the specified interface exists.

## Left as it is

- A key that a writer released, and that its next owner deleted, is created by that writer's next `Put`. Refusing would need memory for
  every key ever released, and would break a mailbox that is filled with `Release`. The client guide says so.
- A writer keeps the hash of a key that another owner took by force until it closes.
- `internal/admin` has its own short function that waits for the loop, and three packages each sync a directory under different error rules.
- The lists of the writer, the view's table, the storage index and the codec are written by hand, to avoid allocations and locks. The agent
  reads RESP arrays itself, because redcon buffers a command of any declared length.
- The server and the metrics packages have no tests of their own; those of `cmd/ringkv` run them as processes.
