# The commit path

## Problem

A write waits for about two commits, and each went to a worker thread and to blocks that were allocated but never written. In `helmsgate-small`
on an idle 32-vCPU machine, 6 nodes on one virtual disk, the time from `Sync` to durable was 1.43 ms at p50 and 3.15 ms at p99.

Roofline: with nothing else on the machine, 7,500 writes/s to written blocks wait 0.21 to 0.24 ms at p50 on a private disk, and 0.60 to 0.67 ms when
6 writers share it (the probe below). The disk has no FUA, so a commit is a write and a flush.

## Written blocks

[An earlier attempt](storage-engine.md#prewriting-new-files-kept-at-first-then-removed) wrote each new file's zeros at full speed, and lost. We guessed
that the bursts were the cause, not the bytes, and probed that with a program that only writes. Open loop, 7,500 writes/s for each writer, ext4 without a
journal, 8-vCPU machines, 4 runs; the median of the runs' p50 / p99, in µs:

| blocks | 1 writer | 6 writers |
|---|---|---|
| Allocated only | 360 / 620 | 1,090 / 3,030 |
| Written beforehand: the bound | 220 / 450 | 610 / 1,440 |
| Zeros to the next file at the log's rate, in steps of 64 KiB | 240 / 520 | 720 / 1,660 |
| The same, 256 KiB | 220 / 560 | 660 / 1,550 |
| The same, 1 MiB | 230 / 790 | 680 / 2,060 |
| Zeros appended to a commit that reaches new blocks, 128 KiB | 230 / 560 | 760 / 1,900 |
| The same, 512 KiB | 240 / 770 | 710 / 2,370 |

We chose steps of 128 KiB to the next file. Appending zeros to a commit needs no background work and helps the first segment too, but puts its cost in the tail.
A circular commit file was not built: it also writes every byte twice, and needs a second recovery path.

The cost: a growing store with small commits writes 2.6 to 3.0 bytes for each byte, against 1.2 to 1.3. Zeros stop once segments are recycled, and when commits
average over 64 KiB. On an 8-vCPU machine whose host was busy, they gained nothing with one store, and with 6 stores the p50 was 1.1 to 1.9 ms
against 1.1 to 1.2 without them (3 runs). A new node's first 16 MiB are not prewritten: that would make every start of a test cluster write them.

## io_uring, and each change by itself

`helmsgate-small` at 15,300 writes/s, idle 32-vCPU machine, runs of 5 s, alternating, with a trace of every commit:

| | `Sync` to durable, p50, µs | p99 | server CPU, µs a write | visible p50, ms |
|---|---|---|---|---|
| Neither | 1,604, 1,434, 1,375 | 3,482, 3,153, 2,942 | 371, 371, 364 | 3.13, 2.86, 2.83 |
| io_uring | 1,105, 1,077, 1,004 | 2,613, 2,554, 2,369 | 291, 309, 306 | 2.50, 2.40, 2.33 |
| Zeros (2 runs) | 993, 983 | 2,522, 2,644 | 378, 378 | 2.83, 2.56 |
| **Both** | 726, 656, 565 | 2,351, 1,898, 1,734 | 330, 314, 309 | 2.54, 2.21, 1.98 |

That is the probe's bound for a shared disk at p50. The submission takes 23 µs of the loop. Small reads use the ring too; their gain was not measured by itself.
Frames over 128 KiB stay with a worker, which also takes their copy and checksum off the loop. The binding is 150 lines, so we took no library.

At first every loop used the ring, and a benchmark of sequential commits on a tmpfs became 7 times slower. An idle loop waits in Go's network poller, so a
completion woke three threads where a worker wakes one and runs the callback itself: 0.1 to 1 ms more. Now only a loop that blocks in `epoll_wait` uses the ring.

A store that closed after its loop read the unmapped ring and crashed; the compatibility tests found that.

## The tail is not the disk's

We expected segment rolls and zeros in the slowest 1% of commits. Zeros were in flight for 28 to 36% of those and for 33 to 35% of all, and a footer for 1 to 5%
against 1%. But 25 to 50% of them ended during a batch of the node's own loop that took over 1 ms, against 1 to 2% of all. For 88 to 90% of the time in such batches the
thread used under 60% of a CPU: it was descheduled or waiting. Garbage collection had 1 to 4%.

Two scans of all slots did take 2 ms of the loop each, for the status page and for purges. The first now reads consecutive memory, and the second visits fewer slots in a tick.

## More than one commit in flight

| | `Sync` to durable, p50 / p99, µs, 2 or 3 runs |
|---|---|
| One | 634 / 2,027; 668 / 2,008 |
| **Up to 4, at least 500 µs apart** | 689 / 2,234; 610 / 1,872 |
| The same, 200 µs | 600 / 2,004; 598 / 1,990; 642 / 2,172 |
| Always 2 (1 run, an earlier commit) | 554 / 1,730, for 47% more commits |

No clear gain on this disk, as before. A slow disk that works in parallel is different, so the writer compares the latency of overlapped and solitary
commits, and overlaps while the first is at most 1.25 times the second. In a simulation with 2 and 10 ms commits, a write then takes under 1.2 commit times on a
parallel disk instead of 1.5, and under 1.6 on a serial one. On an emulated serial disk with 6 to 8 ms commits the p50 was 15.9, 14.2, 11.8 ms against
15.6, 14.7, 12.5 with one in flight, and the p99 28, 26, 19 against 27, 25, 21. We had no real slow parallel disk.

## Cleaning and checkpoints

`BenchmarkBackgroundWork` on an 8-vCPU machine: latency by the work in progress, p50 / p99 in µs. One run each, at different times and on a noisy host.

| | scan | move | checkpoint |
|---|---|---|---|
| Before | 5,343 / 61,062 | 674 / 2,399 | 880 / 2,626 |
| The scan's list in pieces; moves logged 32 at a time; checkpoints encoded 8 KiB at a time | 385 / 7,189 | 419 / 1,562 | 536 / 1,891 |

The scan had stalled the loop for 47 ms while it grew one slice of 700,000 moves. Its p99 is still high, for 4% of the time, and we have not found why.

## CPU time of the store

Profiles of 3 nodes at 30,500 writes/s on an 8-vCPU machine, 3 alternating runs, in µs for each write: samples whose innermost frame of this project is in the store.

| | store | file system calls |
|---|---|---|
| First release | 23.0, 19.6, 22.1 | 7.6, 8.4, 8.0 |
| Handles, CLOCK eviction, pending records from slabs, a short saved mark, a cache of segments; also a third ordered set | 17.8, 16.9, 17.1 | 7.0, 6.7, 7.9 |

These changes were not measured one by one. Storing the slots inline came later, and took `BenchmarkVoterWrites` from 4.9 and 4.6 to 4.2 and 4.1 µs (2 runs).
With all changes that benchmark takes 2.6, 2.3, 2.3 µs of the loop against 2.9, 2.9, 3.0 at the first release; its wall time on a tmpfs is 8.8 against 5.0 µs,
probably for the zeros.
The aim of 9 µs is missed. What remains is flat: about 7 µs of cache misses in the hash table, cells and slots, and 1.7 µs to copy and hash the frames.
The origin looks up each write without a prefetch, since writes arrive one by one.

A saved mark is one operation for each key, of about 30 bytes instead of 70. One operation for a whole batch would need replay to map entry numbers to keys; we
estimated 25 bytes and no CPU time as its gain, and did not build it. The store does not copy values into memory of its own: the received value is the cache's entry.

A prefetch through the handle of a removed key read a stale link, and could panic. The cleaner's use of it exposed that in the corruption test.

## Later

The policy for overlapping commits (`storage/wal/overlap.go`, last in `64074c6`) is deleted, since no real disk gained by it. One requested commit is in flight; full frames still overlap.

A write through io_uring can outlive its process. A killed node's lock was released while a held commit was still in flight, and its successor began to vote. Registering the lock
file with the ring would also have kept the lock, but ties the loop to the directory. Instead every open file has a shared `flock`, which the kernel keeps until its last request ends, and a start waits for those.
