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
A game that commits its inventories gains nothing. That is the first extension to try.

## The encoder

It walks the anchor and the value in step. After an edit it tries 9 nearby offsets, and only after 96 bytes without a long match does it hash the anchor. For 30 KB of JSON, on a busy machine:

| value | µs | result |
|---|---|---|
| 20 items changed | 4 | 240 bytes |
| Unrelated | 7 | Gives up |
| Reordered, with the highest limit | 64 | Gives up |

A writer starts a new anchor when a delta would exceed the mean cost of the puts since the last one. That is the optimum if deltas grow steadily, and never renews an anchor whose deltas have stopped growing.
After an anchor that served no delta, a key keeps none for 4, 16, 64 and then 256 puts. So values that never resemble each other cost one comparison in 256 puts, and a map lookup in the others.
The writer decodes each delta once before it sends it, since no node can, and a caller that changes its buffer during `Put` would otherwise save a value that nobody can read.
The limits of 256 bytes, 1 MiB and half of the anchor are estimates, and were not tuned.

## What went wrong

- **A wrong lag,** in 1 of 12,000 simulator seeds. A key's first load was a large value, a delta overtook it, and the view asked for the key again. That request held no watermark, since the key was not readable,
  until the large value arrived. The rule for a record without a value now also counts records that are still to be applied.
- **The feed looked each saved key up a second time,** for its anchor. An existing test counts lookups. The node now passes the anchor, which a flag in the key's cell usually answers.
- **A relay's guess was wrong for hot keys.** Its source coalesces 10 ms of changes, so it often gets a delta whose anchor it never saw, and all its views would have loaded the key. It now compares with its previous record.
- **24 more bytes in a header** moved a writer's queue to the next size class of the allocator, past what `WithMaxPendingBytes` counts. Reordering its flags undid that.

## Costs

- An index entry of 48 bytes for each key whose record is a delta, and 24 bytes in every header in memory.
- Two reads for a value on the disk. A transfer follows the order of the anchors, so each delta is a random read. That was not measured on a store larger than memory.
- A voter that has not read its anchor since it went bad accepts deltas on it. That is the same exposure as a value that goes bad after its write, but an overwrite no longer heals it. A read or the daily scrub does.
- Nodes cannot verify the decoded value, so a modified client can save one that does not decode. For S2, the check of the form was complete.
