# A saturated core

This continues [cycles.md](cycles.md), which ended at 84,000 writes/s on three cores. The aim was twice the rate of `64074c6` and of Valkey.

## Roofline

The test machine's memory sets the limit, not its arithmetic. A dependent load takes 15 ns within 512 KiB, and 170 to 230 ns from 2 MiB on, so its L3 cache gives nothing. A copy of 1.5 KB, the mean
stored value, takes 49 ns into cached memory and 198 ns otherwise. A system call takes 0.3 µs, and the first touch of a 2 MiB page took 8 ms on a busy host. One cycle moves about 3 MB,
so everything that outlives a cycle is cold again. The disk writes 1.8 GB/s from three writers, about three times what 115,000 writes/s need.

| µs for a write on three one-core nodes, at 99,000 writes/s | measured halfway through these changes | floor, estimated |
|---|---|---|
| Socket writes and reads | 6.2 | 4: 6 KB through the kernel twice, and 20,000 calls a second |
| Disk submission, checksums of frames, checkpoints and cleaning | 2.6 | 1.5 |
| Store: append, and mark saved | 5.2 | 2: three copies, and two misses for each replica |
| Paxos, barriers and admission | 3.4 | 1 |
| Codec | 2.3 | 1 |
| Feed | 2.5 | 1.5 |
| Pulls, loads of moving views, and the rest | 4.2 | 0.5 |
| **Total** | **26.4** | **11.5** |

No source line has over 1.5% of the profile. Twice `64074c6` needs about 20 µs, since interrupts and the kernel's threads take a tenth of each core.

## Method

Consecutive runs of one build differ by 5% or more. So each ratio below comes from **two clusters at once**, on separate cores of an idle 32-vCPU machine, repeated with the cores swapped.
Ratios are of server CPU for a write, in `helmsgate-small` on three one-core nodes at 76,600 or 84,000 writes/s. Two such pairs agree within about 2%, which is also the smallest gain that they show.

## What gained

| change | gain by itself | cost |
|---|---|---|
| One index lookup for a record, one queued vote for a run, prefetches of proposals and keys, a barrier's flags in their own queue, varints without a branch on their length | 0.96, 0.97 | |
| A client with a moderate rate writes to its views' source | 0.96, 0.97, and 0.93, 0.96 in a prototype. A third fewer socket writes | None shown on 6 nodes: 0.93 to 1.03, unpaired, with 14% fewer. At 15,300 writes/s it added 7% of socket writes, so it is off there |
| A node reads a neighbor for up to 4 MiB in a batch, not 256 KiB | Not paired. p99 at 99,000 writes/s: 99 and 147 ms against 696; at 107,000: 124 against 479 | Far past saturation batches take 18 ms instead of 11, and a tenth fewer records are stored |
| The loop starts every frame of the write path itself. Only copies go to a worker | Not paired. The same p99 against 1,163 ms, one run | |
| Pools for send buffers, queued writes and staged values; queues keep their capacity | They had been 65% of an overloaded node's garbage | Up to 8 MiB of idle buffers |
| Open runs in pulls, and ended runs | Simulated, with 3 ms links: under 100 listed keys for 2,000 writes, against 3,412. No CPU gain by themselves, see below | One small message with each busy pull's reply |
| All but the second row and the ended runs, with cubic (see below) | 0.95, 0.94; p99 34 and 32 ms against 51 and 54 | |

### Pulls

A pull names the [runs](proposal-runs.md) that its sender holds, so the reply listed every proposal that arrived while the pull waited. That was 7% of an overloaded node.
Now the runs are open: the source omits their later proposals too, and names the last one of each. The puller checks that it has them, and otherwise repeats the pull with closed runs.

I expected that to remove the 7%, and it removed nothing measurable. A trace of every pull showed why: one missed proposal ended a run, and the voter forgot that run. The next
replies listed thousands of records that it held, in pages, and fell further behind. A voter now keeps its last 16 runs of each origin. A node then got 60,000 to 100,000 listed keys in an overloaded run, against over 240,000.
Runs had also stayed closed whenever a request waited for a barrier, which under overload is always.

### A pooled value outlived its buffer

A grouped record's proposal kept its request's value, since that had always been a private copy. Once staged values came from a pool, a proposal that was repeated in a new epoch carried another write's bytes.
One of 2,000 simulator seeds found it, because the pool overwrites what it takes back. A proposal now pins or copies its value, with no exception.

## What did not

| attempt | outcome |
|---|---|
| Profile-guided optimization | 0.98, 0.99, for a second compilation of every package |
| A prefetch of the next 4 KiB of the log's image | 1.01, 1.03 |
| cubic in place of BBR, the machine's default, set before the connection opens | 0.97, 1.00; p99 32 and 40 ms against 41 and 50. It would override the operator's choice on every network, for little |
| The same after the handshake, for a short round trip only (`5511455`) | 1.01, 1.02. Unpaired runs of the first variant had suggested 0.90, and I believed them |
| No routine checkpoint while the retained entries keep its segments anyway | 0.98, 1.00 |
| 256 MiB of garbage between collections instead of 64 | 0.97, 1.00, the same p99, and 90 MiB more |
| A raw `epoll_wait`, and half as many yields to Go's scheduler | 285 against 283 to 289 µs at 15,300 writes/s |
| A scheduler slice of 300 µs for the node's threads | p99 on shared CPUs 5.7 and 6.5 ms against 5.8 and 6.4 |
| A heartbeat interval of 3 times the recent batch, against views that leave a saturated source | 94 moves against 83 |
| Windows from the costs at the last request, not in the middle of a batch of replies | 33,000 shed requests against 57,000, and no more writes |
| Votes for runs, and fixed-width proposals, on the wire | Not built. All varints are 2% of the profile, and decoding and encoding whole messages, with their copies, 8% |
| Pending records in a table in front of the index | Not built. They already live in a side table. What the first update adds is the slot's digest and the cell's fields, 0.5 to 1% of the profile; the rest is the log's operation and the copy |

## Past saturation

A write gets cheaper and more are saved, but partly because waiting writes of one key coalesce: the nodes store up to a quarter fewer records than at the knee, of about as many bytes.
What remains of the waste is views that change their source (2 to 8% of the CPU), pulls (4%), and the 10 to 20% of requests that are shed and sent again, because the clients' windows add up to 3 to 5 times the limit.
The p99 of an open loop is then seconds by arithmetic. It falls on the busiest writer, since connections take turns.

## The stall of 54 ms

A probe made a durable 4 KiB write every 0.5 ms on an otherwise idle ext4 disk with `discard`, while another process deleted files. One run each:

| deletion | the probe's p99 / longest write, ms |
|---|---|
| None | 0.3 / 0.6 |
| One file of 1 GiB; of 4 GiB | 0.4 / 16; 16 / 34 |
| 64 files of 16 MiB, 10 ms apart, as a node deletes them; 256 such files | 1.7 / 2.5; 2.3 / 29 |
| 16 such files, 100 ms apart; 8, each truncated in steps of 1 MiB | 0.4 / 3.9; 0.5 / 5.2 |

A second series had a longest write of 4.1 and 4.7 ms beside 256 deletions 10 ms apart, 4.7 and 2.5 beside none, and **52 ms beside the deletion of one file of 8 GiB**.
So a large deletion by another job explains the stall. A node's own deletions raise the disk's p99 to 2 ms while they last, and one of three runs had an outlier of 29 ms.
Slower deletion or truncation did not shorten the longest write, so nothing was changed.

## Against 0.2 and Valkey

Commit `3d70e11`, `helmsgate-small --data-share 0.01 --duration 5 --warmup 1 --no-faults`, three alternating rounds on an idle 32-vCPU machine. Latencies are in ms.
A star marks over 3% of steal time. No run had a wrong answer or a failed write.

| run | figure | ringkv | `64074c6` | Valkey (primaries on each 3 nodes) |
|---|---|---|---|---|
| 15,300 writes/s, shared CPUs | p99 | 8.3*, 5.2, 6.1 | 11.0*, 6.6, 5.1 | (1) 9.3, 6.3, 7.4 |
| The same, 2 CPUs each | p99 | 4.3, 3.3, 4.2 | 4.4, 5.0, 3.7 | (1) 7.2, 10.2*, 6.4 |
| | price p99 | 3.6, 3.3, 3.4 | 4.2, 3.9, 3.3 | 6.9, 9.9*, 5.8 |
| 76,600 writes/s, shared CPUs | p99 | 14.5, 13.9, 14.3 | 492*, 24, 27 | (2) 31*, 17, 23*; (3) 32*, 13.2, 15.1 |
| | CPU, µs | 53, 53, 51 | 69*, 63, 67 | (2) 96*, 80, 78*; (3) 88*, 88, 89 |
| The same, 2 CPUs each | p99 | 15*, 17, 13 | 21, 20, 30* | (2) 36, 17, 32*; (3) 48*, 30*, 33 |
| | CPU, µs | 50*, 49, 49 | 60, 57, 64* | (2) 73, 72, 71*; (3) 76*, 82*, 85 |
| The same, `--batch-interval 4ms` | p99; CPU | 16; 44 | | |
| 3 nodes of one core, 46,000 offered | p99 | | | (1) 41, 39, 36; (2) 22, 79, 26 |
| 54,000 | p99 | | 137, 326, 840 | (2) 156, 214, 260 |
| 61,000 | p99 | | 635, 75, 56 | |
| 100,000 | p99 | 56; 3,703; 1,155 | | |
| | CPU, µs | 27, 27, 27 | | |
| 107,000 | p99 | 2,392*; 2,834; 1,868 | | |
| 115,000 | p99 | 5,177; 1,475; 2,621* | | |
| 138,000 | saved; CPU | 127,000; 21 | | |
| 76,600 writes/s with TLS | p99; CPU | 24*; 67* | 99*; 85* | |
| `incompressible.json`, 3 nodes, 15,300 writes/s | p99; CPU | 6.8; 178 | 10.4; 220 | |
| `peak-kill.json`, 50,000 writes/s | p99 in the fault; CPU | 13*; 94* | 28*; 90* | |
| Largest node at 76,600 | MiB | 275 to 284 | 453 to 543 | 437 to 468 |
| Idle for 3 s after a load | % of a core | 0.7 | 0.3 | |

Every rate that I chose for ringkv was too high, so a second series, on another machine, went lower:

| writes/s on 3 nodes of one core | p99 | CPU, µs |
|---|---|---|
| ringkv, 84,000 | 43, 44, 32 | 29, 29, 28 |
| ringkv, 92,000 | 141, 123, 40 | 28, 28, 28 |
| `64074c6`, 46,000 | 299, 309, 56 | 55, 53, 49 |
| `64074c6`, 54,000 | 586, 75, 238 | 58, 47, 53 |

So 84,000 is the rate of [cycles.md](cycles.md) again, on machines where `64074c6` failed at 46,000 and not at 65,000. The machines differ by more than the gain, which only the paired runs show: about a tenth of the CPU time.
On one faster machine, prototypes with cubic or the longer heartbeats held 107,000 writes/s in 3 runs of 3, and 115,000 in 2 of 3. The one run there with neither had a p99 of 301 ms.
I removed both because they showed little or nothing in pairs and far past saturation. They may matter at the knee, which I did not measure in pairs.
The knee is a cliff: one stall starts the waste of [an overloaded node](#past-saturation), which then keeps it overloaded.

At 15,300 writes/s the earlier regression on shared CPUs did not appear. The slowest writes there wait for a CPU: the nodes' threads spend 18 to 21% of their running time in a run queue and the clients' 60 to 74%,
against 7% and 38 to 40% with CPUs of their own. From append to saved then takes 2.8 instead of 2.0 ms at p99, and the generator is 1 ms late in both. These are distributions; I did not trace single writes.

### Two nodes on a machine

Six cores and 40 clients, one run for each cell:

| offered writes/s | 3 nodes with 2 cores each: p99 | 6 nodes with one core each: p99 |
|---|---|---|
| 107,000 | 2,638* | |
| 138,000 | 5,341, saving 124,000; 5,243* | 35*; 238* |
| 168,000 | | 136 |
| 184,000 | | 2,040* |

A second core gives one node no more capacity. A second node gives about 1.5 times as much, for 32 µs a write.
