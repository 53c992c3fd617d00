# The archive's cuts

[archive-storage.md](archive-storage.md) covers the bucket. This page covers how twice a second the workers get the difference between two consistent cuts.

## The problem

A restore to a point in time and a change stream both need states with whole commits, and with no write whose cause is missing: a payee's credit without the payer's debit
creates gold. `export` had such a cut, but paid for it by pausing commits and holding every node's input. The main job must not wait for the archive, and must not fill up without it.

## Options

The first row was measured on an instrumented 0.4, and the others were compared on paper.

| option | why not |
|---|---|
| `export`'s cut, twice a second | Every node waits for the slowest. The hold took 3 ms on 6 nodes and 31 ms on 30 starved ones. One node that stalled raised the p99 of commits from 39 to 141 ms |
| An epoch in each record, as in Silo or in resolved timestamps | A pull can skip the last version of an epoch, so it needs several versions of a key, and a rule for closing an epoch |
| A view with a durable cursor | It has no order between keys, and misses a delete that was purged |
| Shipping the nodes' logs | There are three, with records that were never saved, and 256 MiB last 5 s at a million writes a second |
| A table of changes in the cluster | It doubles the writes, and an outage of the bucket fills the cluster |
| Lai and Yang's marker on every connection | Chosen. No record, log entry or Paxos message changes, and nothing waits |

## The rules

1. **Marker.** Each process has a cut number. The transport sends it before a connection's next message whenever it has risen, and adopts a higher one before it delivers the next.
   A node then logs the number and opens a snapshot. So no message that was sent after one snapshot arrives before another.
2. **Validity.** A snapshot is valid for a slot once it is durable, and each pending record of the slot, or a later one of its generation, is saved there. An intent also needs its next member.
3. **Cut.** For each key, the newer record in the valid snapshots of two voters of one epoch.
4. **Difference.** The keys that either voter has saved since the last published cut, or has pending, are read from both. If fewer than two have voted and kept that set since, the range's headers are compared with the archive's.
5. **Publication.** One conditional write. Each round has a number that was never used.

A model of these rules, with 3 ranges, had no violation in 50,000 seeds. It had no changes of voters, no real recovery of commits and one coordinator.

## What changed on the way

| first plan | what was built, and why |
|---|---|
| The number is the coordinator's writer epoch and a counter. A node that meets an unknown epoch from a client holds that connection, and asks the controller | A counter and a random nonce. A cut needs only that its number is new, and the nonce gives that even with two coordinators. No announcement, held input or controller call remains. A false number costs one round, since the coordinator continues above it. Only exhausting the counter would be fatal, so a credential of a client may raise it by 2^24 at a time |
| Validity for a whole range | For each slot. With two writers that fought over 20 keys of a 0.4 cluster, two or more nodes were invalid at 5 of 115 instants. 60 such ranges would fail nine rounds in ten (computed). Now two voters must be invalid in the same slot |
| One set of changed keys, as a Go map | Up to three B-trees, one for each interval. A page of a map of a million keys, after an outage, needs a sort that stalls the loop. A published interval is dropped in constant time. While rounds fail, the last tree goes on, so a key is held at most three times |
| A key is listed when it is appended or marked saved | Only when its saved record changes, which halves the inserts. The pending keys come from the snapshot |
| Every change in the store is listed | Only in slots where the node votes. A learner's copy would otherwise fill the set, and upload the range again |
| One worker holds a fenced name | The oldest ephemeral key is the coordinator. Nothing depends on there being only one |
| Fixed shards | Equal shares of the ring, for whichever workers run. The coordinator writes a share itself if its worker is late |

A lossy `recover` leaves ranges empty or stale, and a cut would turn that into deletes in the best remaining copy. So a held cluster opens no snapshot for a marker, and a new incarnation compares every range.

**`export`** keeps its hold, which also orders writes that only an outside channel relates. Rule 2 replaced its pause of commits, and also keeps out a write that never took effect.
That costs one case: an export now waits for a pending record that its range cannot settle. Nodes of 0.4 omit a range that has an intent, so without the pause they are exported only between commits.

## Wrong guesses

- I meant to find a key's first change in an interval from the 32 low bits of its last log entry, which the index has already. They wrap within a day, and would have hidden about one write to an old key in 170,000.
- I expected an insert into a tree of 25,000 keys to take 0.2 µs. It took 1.4 µs, 2.2% of a node's CPU, since the tree had left the cache between two writes. Sorted batches of 512 brought it below 0.5% at that load, though not at five times the rate.
- The planted defect "a snapshot omits pending records" survived 300 seeds and every directed test once rule 2 existed: by the time of a read they are saved. It now also skips the wait.

## One pair of voters for a slot

Rule 2 makes any two valid snapshots hold a commit whole or not at all. We took that for enough, and the model agreed, since it reads a range in one step. The real reader takes pages, and
changes voters when one fails or is behind. One of 8,706 seeds (42992 with `-deltas`, at 09370851) had a commit in only one snapshot, and read its two keys from different pairs: half a commit in a backup.
The pause of commits had hidden this in 0.4.

| option | why not |
|---|---|
| A slot with an intent is invalid | Under steady commits no cut would exist |
| Exactly two voters for every such slot | Any node's failure would restart an export |
| One pair for every slot, once begun | At 2 TB a slot is 30 pages, so again any failure would restart it |
| **One pair for each begun slot that has an intent in some snapshot** | Chosen. The cut is lost only if one of the two fails while such a slot is being read |

A resumed export does not know the earlier pair. It continues within a slot only if all three voters say that they have no intent there, and pages end at a slot's boundary where that is cheap.
Marking the unfinished pinned slots in the partial file would let a large export resume beside a dead node too. `export` of 0.4 pins nothing, so it gets no range that has an intent.

## Checks

| check | result |
|---|---|
| The simulator, with one or two coordinators that stall, fail rounds and restart, under all its faults | 3,150 seeds with 76,236 cuts and 3,980 resyncs, and no wrong cut. In 4, two coordinators ended each other's rounds for ever, so the second now stops with the faults; real workers have a lease. In 1, a node was demoted for lag after the faults. After each run, a lossy recovery included, the archive equals the voters |
| 19 planted defects, and 5 that backups share. They include each of the model's 13 variants | All are caught: 12 by the first 300 seeds, and 12 by directed tests. 300 seeds did not catch a missing marker, which needs two ranges that only a client connects |
| `TestEveryCutUnderFaultsConservesGold -archive-cuts 10000`: 6 to 8 nodes, 3 agents, a relay and 3 workers, as processes | 10,038 cuts with changes through 253 kills, pauses and joins, with 37 resyncs. Each had whole commits, and no credit without its debit. It has no partitions |
| A cluster of 0.4 with 1.5 million keys, upgraded one node at a time beside a worker and an agent of 0.4 | Both releases' `export` worked in the mixed cluster, which was idle. The worker waited for the last node, and the old agent's writes were archived |

## Cost

On a busy 32-core virtual machine, one run each:

| | result |
|---|---|
| Profile of 6 nodes at 15,000 writes/s of `helmsgate-small`, archive off | 0.2% of their CPU is the checks for a marker and for a change set |
| The same, archive on | Pages 1.4%, copies of overwritten headers 0.6%, the change set under 0.5%, beside the system calls that send the pages |
| The worker in that run | 14.6 s of CPU for 306,000 changes and 877 MB of files. Three quarters of it is zstd |
| Age of the last cut, with 100 ms added to each round trip to MinIO; 2 workers, 13,000 changes/s of 1 KB, 859 samples | 0.60 s at the median and 0.88 s at most. A round took 0.35 s |
| A killed coordinator | The age reached 2.7 s at the last sample before the next cut |
| The first cut of 1.5 million keys of 100 bytes, from the disk | 14 s, and `export` 11 s. As a resync against an empty archive it took over 20 s, since it fetched one page of values at a time |
| A resync of those keys after all nodes were killed | Under 3 s, and it stored nothing |

### The first version missed the target of 10% on busy nodes

`helmsgate-small` for 10 s, data in memory, one core for each node, and two workers that write to a directory. Runs without and with the archive alternated.
The machine was shared, with a load average of 25 to 75 and up to 17% steal, so only large differences count.

| nodes, writes/s, use of their cores | p99 without, ms | p99 with | node CPU for each write without, µs | with |
|---|---|---|---|---|
| 6, 15,000, 68% | 11.7, 6.4, 8.3, 5.6 | 9.1, 5.3, 7.3, 16.3 | 254, 277, 262, 276 | 281, 275, 276, 269 |
| 3, 38,000, 76% | 17.8, 10.2, 10.6 | 41.0, 30.2, 26.9 | 57, 60, 60 | 59, 60, 60 |

At the first load no cost shows above the noise. At the second, the p99 is 2.3 to 3 times as high. The CPU for each write hides the cost, since larger batches pay for it.
A profile of that load, on starved cores where rounds overran the interval, had 4.9% in pages, 4.5% in copies of overwritten headers and 4.4% in the change set, beside the sends and the garbage collector.

Pausing after each page for ten times its duration, up to 3 ms, gave 29.7 and 23.7 ms, which is no clear gain, and was dropped. Not tried: a hash table for a snapshot's copies, freeing the snapshot
before the upload, an unsorted change set for the usual interval, and sending values without their copy.

### The cause was garbage

An idle 32-vCPU machine confirmed the miss at e4c230ff. With 6 nodes on 2 CPUs each, the p99 rose from 3.8-4.5 to 6.3-7.5 ms at 15,300 writes/s, and from 8.3-10.6 to 21-22 ms at 76,600.
Those runs overstate it, since the workers shared the clients' CPUs and the generator ran 1 to 3 ms later. The benchmark now has `archive-cpus`.

I first blamed the length of a page on the loop, and the searches in two B-trees. But a run with small pages had the batch times of a run without the archive, and still a longer tail.
An allocation profile then gave the archive three quarters of a node's garbage, 20 MB/s at 23,000 writes/s:

| garbage | share | change |
|---|---|---|
| A clone of each value that was in the end of the log, and buffers for reads that overlap | 46% | Borrowed values share one pooled buffer for each page |
| The lists of candidates and records, which grew by appending and were three times as long as the page | 23% | They are reused |
| The change set and the copies of overwritten headers | 8% | Unchanged, apart from a search that follows no pointer |

After both changes, on a shared machine with no steal: 3 nodes on 2 CPUs each, data in memory, single runs of 6 s.

| pages | visible p99 at 15,300 writes/s, ms | at 30,700 | a node's save p99 at 30,700 | round, ms |
|---|---|---|---|---|
| No archive | 2.8 | 3.5 | 0.65 | |
| **512 keys or 256 KiB, as before** | 2.6 | 3.7 | 1.02 | 255 |
| 128 keys or 64 KiB | 2.7 | 4.0 | 0.96 | 257 |
| The same, each followed by a pause of ten times its duration | 2.5 | 3.3 | 0.70 | 430 |

Pauses remove the rest of the cost inside a node. But they lengthen the round, and so what the loss of a region costs, and small pages need four times the round trips. Neither was kept.

On the idle machine, with 6 nodes on one disk and the workers on 5 CPUs of their own, a cost remains at 36464798. Half of the runs lost over 3% of their time to the host, and are left out:

| writes/s | p99 without, ms | with | node CPU for a write without, µs | with |
|---|---|---|---|---|
| 15,300 | 4.4, 3.7 | 6.4 | 311, 318 | 317 |
| 46,000 | 5.3, 7.4 | 14.2, 8.0 | 132, 131 | 136, 132 |

So the CPU target holds, and that for the p99 does not. The runs above had their data in memory, so reads of the shared disk are the first suspect. In the run with 14.2 ms one round took 6.4 s, which was not traced.

### The disk was not the cause

Two faults of the method had inflated those figures. The workers start before the benchmark loads its keys, so a warm-up of 1 or 2 s measured the round that reads that load from the disk:
with the data on the disk, the worst second was 11 to 20 ms with the archive and 4 to 7 without, in six runs each. And the clients shared a CPU with the disk's interrupt, which delayed the generator by 1 to 5 ms with or without an archive.

With a warm-up of 7 s and that CPU free, at 8e2314fb on the idle machine. Runs alternated, and none is left out:

| writes/s | visible p99 without, ms | with | ratio of medians | p99 of a node's batch without / with, ms | node CPU for a write without / with, µs |
|---|---|---|---|---|---|
| 15,300 | 3.21, 3.44, 3.41 | 5.73 (3% steal), 3.98, 3.17 | 1.17 | 0.48 / 0.64 | 323 / 323 |
| 46,000 | 5.57, 4.61, 4.45 | 6.56, 5.79, 5.86 | 1.27 | 0.77 / 1.00 | 132 / 133 |

With the data in a tmpfs, six runs each at 15,300 writes/s had 2.85 to 3.49 ms without the archive and 3.28 to 4.03 with it, a ratio of 1.15. So the rest is not the disk. It is the pages on the event loop:
they add 0.2 ms to the p99 of a batch, and a write passes several batches on two nodes. Pages of 64 KiB alone gained nothing, in six more runs, since they follow each other without a pause.
What would meet the 10% is the last row of the table of pages, at 175 ms more for a round, or serving pages from another thread, for which the snapshot would need locks. Neither was built.

### The first cut is paced

The first cut reads every value from the disk, as an export does, but nodes paced only exports. They now pace both, and the workers allow 8 s for such a page. Simulated, 30 MB for each node:

| disk | slowest write unpaced, ms | paced | time of the cut unpaced / paced, s |
|---|---|---|---|
| 32 MiB/s | 224 | 76 | 1.1 / 7.1 |
| 12 MiB/s | 760 | 369 | 3.5 / 7.9 |

An export has 40 and 122 ms there. The difference was not traced. The round after an outage of the bucket reads its changed values unpaced, since it must outrun the writes.
