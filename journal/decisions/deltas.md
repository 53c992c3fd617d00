# Deltas against an anchor

## Problem

A game changes a few bytes of a large value and saves all of it. In `helmsgate-small`, 8% of the writes are inventories of 30 KB, and a write carried 1,750 value bytes after compression,
which then crossed the network three times and reached three disks. S2 saves nothing on protobuf inventories. With values cut to a delta's size, 0.4 served 138,000 writes/s on 3 cores instead of 84,000,
which bounds the gain. The task was to get it with no new call, and with as few modules as possible knowing about it.

## What a delta refers to

Synthetic inventories of 30 KB, in which a write changes a header and two items and one in 100 reorders all. Bytes for a write, and microseconds to encode it on a busy machine:

| | S2 | zstd, with the previous value as dictionary | copy and insert, from the previous value | copy and insert, from an anchor, anchors included |
|---|---|---|---|---|
| JSON | 12,433 (42) | 106 (74) | 161 (18) | 1,195 (50) |
| Protobuf | 30,431 (10) | 136 (68) | 156 (15) | 1,376 (32) |
| Protobuf map in random order | 30,454 (10) | 5,359 (191) | 10,759 (529) | 11,727 (507) |
| Already compressed | 30,554 (9) | 26,266 (104) | 26,119 (59) | 28,207 (56) |

Deltas from the previous value are 7 to 9 times smaller. But they form a chain, which a node must either store and read whole, or cut by patching a value that may be on its disk. Every coalesced
write or skipped change would also break it. With an anchor, a record has two parts and any delta can be skipped. zstd takes as long as the other encoders at their worst, so it was left out.

## Where the knowledge lives

| option | why not |
|---|---|
| A record holds only the delta, and the anchor is a second record or key | Pulls, resyncs, transfers, repair, recovery, commits, expiry, snapshots and exports would each need "and its anchor", and an order between the two |
| Deltas only on connections, and each node rebuilds the value | The log keeps its bytes. A node must have the anchor in memory or read it in the write path, and compress again to match the writer's checksum |
| **The stored bytes are the anchor's followed by the delta. A sender may omit the first part** | Chosen |

So every reader that knew `DecompressValue` is unchanged, and no line of `antientropy`, `cut`, `backup` or `recovery` changed. The fallback everywhere is "send the record's bytes", which existed.
CRC-32C extends, so a node verifies the checksum of the whole from the anchor's checksum and the delta, without reading the anchor. In the store, a value became one or two extents,
and everything that counts, reads, caches, scrubs or moves bytes works on extents.

**The anchor's name** is the version with which it was first sent, plus its length and CRC. A plain record so offers itself as an anchor with no new field, and workloads without deltas store what they did.
The CRC alone would not do: all values that end with their own CRC-32C have the same one. A hash in every record would cost each key 8 bytes of index.

**The feed keeps no state for each view.** A set of "anchors sent" would double the memory of a subscription. The first unsent change of a key says which anchor the view had, and 4 bytes of its padding hold that.
A wrong guess is a record without a value, which views already handled by loading the key.

**A view keeps the inverse delta,** which yields the anchor from the value. Keeping the anchor would have doubled a view's memory, and so evicted watches of programs that fit before.
It lies in the entry's own allocation, so no limit, eviction or table had to learn of it. It costs two more passes over the value for each delivery.

**The caller's goroutine encodes,** in place of compressing. On the loop it would have needed no lock, but would have followed a wasted compression, and delayed other keys.
The loop gives the anchor its version later, and the first record that has its bytes carries them, so a coalesced or cancelled put needs no special case.

**Commits have no deltas.** The append of a grouped record first marks its predecessor saved, which may free the anchor between the check and the append, and a commit's limit counts stored bytes.
A game that commits its inventories gains nothing. [A later change](#deltas-in-commits) lifts that.

## The encoder

It walks the anchor and the value in step. After an edit it tries 9 nearby offsets, and only after 96 bytes without a long match does it hash the anchor. For 30 KB of JSON, on a busy machine:

| value | µs | result |
|---|---|---|
| 20 items changed | 4 | 240 bytes |
| Unrelated | 7 | Gives up |
| Reordered, with the highest limit | 64 | Gives up |

A writer starts a new anchor when a delta would exceed the mean cost of the puts since the last one. That is the optimum if deltas grow steadily, and never renews an anchor whose deltas have stopped growing.
After an anchor that served no delta, a key keeps none for 4, 16, 64 and then 256 puts. So values that never resemble each other cost one comparison in 256 puts, and a map lookup in the others.
That lookup missed the CPU's cache, and with each key's first comparison it cost `helmsgate-small` about 4 µs of a client's 85 for a write. So 16 such anchors in a row suspend a writer's values of that size, except for a rotating sixteenth of the keys. About 1.7 µs remain (one profile each).
The writer decodes each delta once before it sends it, since no node can, and a caller that changes its buffer during `Put` would otherwise save a value that nobody can read.
The limits of 256 bytes, 1 MiB and half of the anchor are estimates, and were not tuned.

## Measurements

All runs have `--data-share 0.01 --duration 8 --warmup 3 --no-faults`, a harness whose pacing threads do not count against `GOMAXPROCS`, and no violation. A cell is the visible p50 / p99 in ms, the server's µs for a write, and the host's steal.

### On a machine of its own

The host was overloaded in five of six rounds, so **only the bytes and the CPU times mean much**. "Before" is `faf27e51`, and "after" is `3bcf2265`, which also has the archive's markers, but not the sampling of keys. `6badd62c` adds the router. All three still have cycles.

| workload, writes/s, layout | build | run 1 | run 2 | run 3 |
|---|---|---|---|---|
| `edits`, 76,600, 6 nodes of 2 CPUs | before | 50 / 1,810, 62, 47% | 24 / 138, 64, 41% | 6.2 / 12.4, 50, 0% |
| | after | 17 / 48, 49, 39% | 7.7 / 33, 49, 16% | 6.2 / 146, 48, 7% |
| | `6badd62c` | 14 / 49, 49, 34% | 7.9 / 28, 49, 18% | 545 / 3,490, 61, 58% |
| | 0.4 | 26 / 140, 55, 44% | 16 / 102, 55, 36% | 6.1 / 12.0, 49, 0% |
| The same on shared CPUs | Valkey, 3 primaries | 39 / 1,606, 60, 36% | 22 / 1,012, 67, 28% | 37 / 758, 61, 40% |
| `edits`, 138,000 offered and 133,000 saved, 3 cores | `6badd62c` | 1,458 / 4,784, 19.5, 21% | 1,606 / 3,555, 20.2, 9% | 2,048 / 5,243, 19.1, 32% |
| `edits`, 84,000, 3 cores | 0.4 | 504 / 1,630, 30.7, 35% | 246 / 1,712, 30.4, 23% | 10 / 45, 27.6, 0% |
| `edits`, 46,000, 3 cores | Valkey | 20 / 119, 55, 25% | 17 / 95, 56, 18% | 7.8 / 19, 55, 0% |
| `helmsgate-small`, 76,600, 6 nodes of 2 CPUs | before | 21 / 187, 61, 46% | 14 / 32, 59, 39% | 9.2 / 34, 57, 28% |
| | after | 12 / 27, 58, 35% | 14 / 40, 59, 39% | 6.5 / 13, 53, 1% |
| `helmsgate-small`, 84,000, 3 cores | before | 533 / 1,483, 30.9, 36% | 39 / 975, 31.6, 23% | 225 / 1,516, 31.3, 4% |
| | after | 1,671 / 5,767, 31.5, 35% | 1,131 / 5,308, 31.1, 22% | 10 / 37, 28.7, 0% |

By themselves, deltas cut a write of `edits` at 76,600 writes/s from about 9,000 disk bytes to 2,900, and it sends 163 value bytes. A saturated node needs 19.5 µs for it instead of 30.
The client's library needs 103 to 123 µs instead of 86 to 102: views decode, and a writer decompresses its anchor and checks its delta. `helmsgate-small` keeps its bytes, and its server CPU within the noise.

### At half the size, on 12 CPUs of a shared machine

`edits` at 38,300 writes/s on 3 nodes and 6 CPUs. `b20a5117` has no cycles, which explains its higher CPU time and part of its lower median.

| build | run 1 | run 2 | run 3 |
|---|---|---|---|
| `b20a5117` | 3.1 / 38.9, 62, 1% | 1.5 / 8.8, 62, 0% | 2.6 / 13.4, 61, 1% |
| 0.4 | 5.7 / 13.2, 38, 2% | 5.4 / 11.9, 36, 1% | 5.6 / 14.7, 37, 0% |
| Valkey, 3 primaries | 4.8 / 18.3, 82, 1% | 10.5 / 51.2, 67, 6% | 5.5 / 37.1, 77, 0% |

| target | result |
|---|---|
| At most 450 value bytes a write | Met: 163. Each key's first write precedes the run, and an inventory gets only a few more, so its deltas are still small. With all inventories at their long-run mean of 1,376 bytes, it would be about 260 (an estimate) |
| 138,000 writes/s on 3 cores, with a p99 under 50 ms | Not shown. 19.5 µs a write would be 90% of 3 cores, but no run had a quiet host |
| A third of Valkey's p99 at 76,600 writes/s | Not shown. At half the size, the medians' ratio is 0.36, and the runs overlap |

With a node killed for a third of a 20 s run at 15,300 writes/s, the p99 during the fault was 11 ms, as before it (one run, busy machine). TLS was not measured. An idle cluster does no new work.

## What went wrong

- **A wrong lag,** in 1 of 12,000 simulator seeds. A key's first load was a large value, a delta overtook it, and the view asked for the key again. That request held no watermark, since the key was not readable,
  until the large value arrived. The rule for a record without a value now also counts records that are still to be applied.
- **The feed looked each saved key up a second time,** for its anchor. An existing test counts lookups. The node now passes the anchor, which a flag in the key's cell usually answers.
- **A relay's guess was wrong for hot keys.** Its source coalesces 10 ms of changes, so it often gets a delta whose anchor it never saw, and all its views would have loaded the key. It now compares with its previous record.
- **24 more bytes in a header** moved a writer's queue to the next size class of the allocator, past what `WithMaxPendingBytes` counts. Reordering its flags undid that.
- **The simulator corrupted a value itself.** After an exchange it overwrote each proposal's value, and that of a staged one was the voter's pool buffer, which already had a new user.

15 planted defects are all caught: 12 by the simulator's seeds, and the others by directed tests.

## Costs

- An index entry of 48 bytes for each key whose record is a delta, and 24 bytes in every header in memory.
- Two reads for a value on the disk. A transfer follows the order of the anchors, so each delta is a random read. That was not measured on a store larger than memory.
- A voter that has not read its anchor since it went bad accepts deltas on it. That is the same exposure as a value that goes bad after its write, but an overwrite no longer heals it. A read or the daily scrub does.
- Nodes cannot verify the decoded value, so a modified client can save one that does not decode. For S2, the check of the form was complete.

## Deltas in commits

One commit cost a key its deltas for good, since every later record of a grouped key is grouped. So an inventory that had ever been traded was sent whole.

| obstacle | now |
|---|---|
| The append of a grouped record marks its predecessor saved, which may free the anchor | A voter marks it first, and then looks for the anchor. The writer knows that the predecessor is saved, so that is right even if the voter then refuses |
| A commit's limit counts stored bytes, which for a delta may be twice its value | The writer resolves deltas until the commit fits. Deciding at the call was rejected: the sizes of the values that a commit keeps are known only after phase 1 |
| A staged commit is one value, which voters split by the headers' lengths | All members omit the anchors that they can, or none does, and the staged length says which. A length for each member would have changed the message |

Three nodes in a tmpfs, on 14 reserved CPUs of a busy machine. 32 players each commit, in a closed loop, a small value and an incompressible one of 30 KB, of which 88 bytes change. Three alternating runs:

| for each commit | before | after | before, with a view | after, with a view |
|---|---|---|---|---|
| Commits/s | 18,800, 19,300, 17,500 | 26,000, 26,300, 26,800 | 16,000, 16,100, 14,700 | 19,300, 18,100, 19,700 |
| p99, ms | 3.3, 3.5, 3.7 | 2.6, 2.7, 2.7 | 4.4, 4.1, 4.2 | 3.6, 3.8, 3.8 |
| Value bytes sent | 30,050 | 2,270 | 30,100 | 2,290 |
| Disk bytes, on 3 replicas | 93,600 | 23,800 | 97,000 | 23,600 |
| Nodes, µs | 215, 203, 231 | 125, 127, 122 | 241, 241, 249 | 162, 164, 155 |
| Client process, µs | 97, 91, 101 | 130, 133, 128 | 125, 127, 127 | 168, 170, 163 |

**Views gain nothing.** A group is sent with its anchors, so a change is larger by its delta. Omitting them needs a rule for a group of which the view lacks one anchor, which was not built.
Values over 1 MiB still get no deltas: a view would decode them on its loop, and near 4 MiB the anchor and the delta exceed the limit of a record.

5,000 simulator seeds with `-deltas` had 2,630 commits without an anchor. Three failed, each on [a lost key that an adoption returned](../bugs/writer/adoption-ends-a-loss.md), and pass with that fix.
1,500 seeds did not catch an origin that assumes a commit's anchors, since a voter that has the predecessor nearly always has its anchor. Directed tests catch that, and two other planted defects.
