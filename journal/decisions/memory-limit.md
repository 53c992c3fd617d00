# One memory limit for a node

## Problem

The sizing rule counted the index and the cache. Under overload a node grew from 0.2 to 3.7 GiB, because most queues had a limit only for each
connection or stream: 64 MiB of send queue and a 16 MiB partial frame for each of 16,384 connections, 65,536 unsent changes for each stream, 256 MiB
of disk reads, and a snapshot as large as the store.

## Options

| option | result |
|---|---|
| `GOMEMLIMIT` alone | Not built. It only makes the collector run more often; live queues still grow |
| One shared allocator that every part asks | Not built. Parts could borrow from each other, but a flood of one kind could then starve the write path, and every buffer needs exact accounting |
| **Fixed shares, and `GOMEMLIMIT` above them** | Each part refuses with the error that clients already handle. Idle shares are wasted |

Traffic gets a quarter of a small node and a falling share of a large one. With half of the memory for the store, our first split, a
2 GiB node would have refused keys at 6.7 million.

Connection buffers change in a dozen places. Instead of counting each, the network counts only additions, and sums all connections after each
eighth of the limit. It then closes clients above the average, in random order. Closing the largest would always hit the message nearest to its end.

## Measurements

Three nodes; 96 clients write and read values of 64 KiB to 4 MiB as fast as they can, for 6 s. One run each, on a busy machine. The peak is the kernel's `VmHWM`.

| `--memory-bytes` | peak, MiB | largest live heap, MiB | writes saved |
|---|---|---|---|
| 64 GiB | 486 | | 7,953 |
| 256 MiB | 197 to 200 | 109 | 7,085 |

About 170 connections a second were closed at each node in the second run.

Our first guess for what lies outside Go's heap, 48 MiB, gave a peak of 250 MiB with only 24 clients. It is now 72 MiB at that size.

`RLIMIT_DATA` at 256 MiB is no stand-in for a cgroup: the nodes died of it, since it counts address space that the runtime has already released.

## Under a cgroup

Each of three nodes had a version 1 cgroup of 256 MiB without swap, and no flag. Two runs on an 8-vCPU machine (`cgroup_linux_test.go`):

| load | peak resident size, MiB | killed |
|---|---|---|
| 96 clients, values of 64 KiB to 4 MiB | 201 to 205 | none |
| 24 clients with 2,000 pending writes each, 100 B to 10 KB | 198 to 203 | none |
| A full index, then the first load | 212 to 229 | none |
| The first load with `--memory-bytes 64GiB` | | at least one, in both runs |

Nothing needed a fix. Version 1 leaves socket buffers out of the limit, and version 2, which we could not run, counts them. With version 1's
separate socket accounting turned on, they peaked at 15 MiB for a node. The sum of the two peaks, 244 MiB, would fit with little to spare.

## The shares at commit 64074c6

| use | at 256 MiB | at 4 GiB | past its share |
|---|---|---|---|
| Store | 61 MiB | 2,509 MiB | The cache shrinks, an export fails, and new keys are refused |
| Send queues and partly received messages | 24 MiB | 168 MiB | Clients that hold more than the average are disconnected |
| Waiting writes; open small writes; open large writes | 8 MiB each | 56; 32; 32 MiB | Refused as overloaded |
| Reads that wait for the disk | 8 MiB | 56 MiB | The same |
| Watched keys and prefixes | 105,000 | 1.7 million | Further watches are refused |
| Unsent changes of slow views | 52,000 | 367,000 | The slowest views reload |
