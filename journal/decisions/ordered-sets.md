# The index's ordered sets

## Problem

Each key is in three sets in key order: all keys, its slot's and its owner's. A set held 4 bytes for each key and read the keys from the arena, so a search was a chain of cache misses:
two for each step over the leaves' bounds, and one for each step in a leaf. Insertions were batched, and removals were not. In a mass expiry, leaving the owner's set took as long as all other changes of the store.

## Roofline

A new key needs a line of the hash table, one of its slot and one in each set; its cell and its log record are sequential. The journal's earlier figure for a dependent load is 0.2 to 0.5 µs on these
virtual machines, and about ten overlap. Five misses would so cost 0.1 to 0.25 µs (an estimate), against about 35 that the old sets took.
The rest is instructions: an update of a cached key, with two log records, takes about 0.9 µs.

## Options

| option | result |
|---|---|
| Four bytes of each key beside its ID | Not built. About 17 more bytes for each key, so a node would hold 13% fewer |
| Unordered lists, sorted by the scan that needs them | Not built. A takeover would sort an owner's million keys on the loop |
| **A B-tree whose branches cache 8 bytes of each bound, and whose leaves are sorted only by a scan or a split** | Chosen. An insertion appends, and a removal scans 1 KB of IDs. A split reads 256 cells with overlapping misses, two for each insertion |

`BenchmarkKeyLifecycle` with 3 million keys and huge pages, on an idle 32-vCPU machine, three alternating runs. The loop's µs for each key:

| phase | before | after |
|---|---|---|
| Create | 3.0, 3.4, 4.6 | 1.9, 2.7, 2.5 |
| Update, which touches no set | 1.2, 0.9, 1.0 | 0.9, 1.0, 1.2 |
| Delete | 2.0, 2.3, 2.4 | 1.3, 1.3, 1.6 |
| Purge | 1.9, 1.9, 2.3 | 1.1, 1.3, 1.6 |

A new key still costs over a microsecond more than an update. The profile has it in the prefetch instruction, which waits for page walks, and in sorting at splits.

## What failed

- **The first branch reached its common prefix through two pointers.** That check was two thirds of a search. The prefix is now a field, and is prefetched with the children.
- **I removed the worker jobs of a transfer**, since the sets had become cheap. They were still a third of the receiver's loop, and a catch-up on a busy machine took 20.5 s against 13.1.
- **One job for all three sets** then became the limit: 4.5 million keys of 300 B took 7.5, 7.6 and 8.4 s on an idle machine, against 6.7, 7.1 and 9.3 s with the old sets on five jobs, though with about half their time on workers.
  There is now a job for each kind of set. The old code's 11.5 s had been the busy machine, not the index.

## Restart

The new sets gained nothing here. `BenchmarkLargeIndex/RestartAfterLoad` took 7.5, 7.1 and 6.9 s, against 7.4, 6.5 and 7.0 s, both running at once on a busy machine.
Over half is the replay of the log on one core, which touches no set. Only more checkpoints or a parallel replay would shorten it.
