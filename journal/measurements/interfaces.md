# Bulk calls through each interface

One program for each of Go, C++, C# and the agent ran the same eight steps at three sizes. [The manual](../../docs/performance-paths.md#bulk-calls-through-each-interface) has the times, and the programs were not kept.
No step took over 3.4 times Go's time. The worst were the agent's reads of small values, which include the parsing in its client, and reads in C#, which copy each value twice more. Neither was changed.
Two earlier runs at a load average of 70 to 100 varied by up to nine times between them, and showed gaps that a quiet run did not have.

The largest gaps were [C's second copy of each value](../decisions/c-library.md#one-copy-of-each-value), and [commits without deltas](../decisions/deltas.md#deltas-in-commits).

## `import`

It took 26 s for 1.2 million keys of 40 bytes, although a cluster saves over 100,000 writes/s. The guess was that its 512 blocking writes, and the wait at the end of each page, left the cluster idle. **That was wrong.**
300,000 keys, three nodes in a tmpfs, 14 reserved CPUs of a busy machine, three alternating runs:

| | seconds | the command's CPU seconds |
|---|---|---|
| A goroutine for each key, 512 at a time | 4.3, 4.1, 4.0 | 8.2, 8.0, 7.7 |
| 512 goroutines for a page | 4.2, 4.0, 4.0 | 7.4, 7.1, 7.0 |
| 2,048 of them | 4.2, 3.9, 4.1 | 8.3, 7.8, 8.1 |
| **512, and 64 MiB more room for garbage** | 4.0, 3.8, 3.7 | 6.3, 5.8, 5.9 |
| 2,048, and that room | 4.0, 4.1, 3.7 | 7.3, 7.3, 6.7 |

The 100,000 writes/s are overwrites. A new key takes both phases, which cost each node 8 µs and the client's loop about as much, with a flat profile. The fastest creates through any interface took 11 µs, and an import takes 11 with its check.
Only a create in one round would halve that. On these CPUs, 1.2 million keys took 14.1 and 14.4 s before, and 13.5 and 12.8 s after, so the 26 s were probably those of a busy machine.

The room for garbage also took the CPU time of `scan` from 4.0 s to 2.6, and that of `du` from 1.3 s to 0.7. Their durations fell by 6% or less.

## Left as it is

- `import --released` over existing keys, and `delete --prefix`, take 30 µs for a key. Each first tries a write that is refused, and then acquires the key and writes it. The writers now cache a whole page,
  so that the last step needs no phase 1, but the three changes together gained only 5 to 9%.
- `scan` takes four times as long as `export`. It waits for each page of 1,024 keys before it prints it, and an import leaves the values in another order on the disk. It has no read-ahead.
