# An independent check of deltas in commits, and of the inbox's acceptance tests

A model that wrote none of the product ran these on processes, at 1476ff86 and d93f26f2, on one loaded machine. Its programs are not in the repository. It continues [an earlier check](inbox-check.md).

## Trades under faults

Five or six nodes, two relays, three zones and two groups of readers each had a network namespace, and a router dropped packets between them. One zone, one reader and one shop used the relays, and a 0.4 agent served a third reader.
Processes were killed and paused. Partitions isolated a node, split the cluster with clients on both sides, dropped one direction, or cut off a zone or a relay.

| promise | check |
|---|---|
| A delta yields the value that was put | A value is a function of its key and header, and every read is compared with it byte for byte |
| No read shows part of a commit | A player's gold and nonces sum to those in its first key, in each `AppendItems`, pass over `Changes`, `GetMany`, `MGET` and `AcquireGroup` |
| A cut conserves gold | In each archive cut and each imported export, every transfer is applied once or is in an inbox or an outbox |
| Saved commits stay, and refused ones are never read | Zones log each commit and its outcome, and readers what they see. No sequence number has two commits |
| Messages are applied once | Two shops send each gift. Counts and hashes match at the end, and `outbox/` is empty |

| run | saved commits | gifts | transfers | partitions | node kills and pauses | wipes, joins, leaves | forced moves | adoptions | cuts, exports | violations |
|---|---|---|---|---|---|---|---|---|---|---|
| Large, 100 s | 5,270 | 2,000 | 2,642 | 7 | 4 | 1 each | 196 | 4 | 201, 5 | 0 |
| Large, 300 s | 17,205 | 5,000 | 8,601 | 24 | 14 | 5 each | 558 | 6 | 561, 17 | 0 |
| Large, 400 s, also compressible values | 20,190 | 5,000 | 10,061 | 35 | 20 | 7 each | 654 | 15 | 754, 22 | 0 |
| Small, 240 s | 32,404 | 100,000 | 16,129 | 28 | 12 | none | 385 | 13 | 441, 12 | 0 |

Large runs had players of 3 to 201 keys and 0.9 KB to 4.19 MB, with deletes in commits and plain puts between them. Two defects that were planted in the client were caught within 30 s each: one wrong bit in a delta, and a dropped member of a commit.

| bytes of a commit without faults | `SentValueBytes` |
|---|---|
| 933, in 3 keys | 283 |
| 195,274, in 4 keys | 502 |
| 4,108,924, in 101 keys | 11,448 |
| 4,160,367, in 5 keys | 543 |
| 4,189,959, in 5 incompressible keys with edits of 3 KB | 5.7 million, over all attempts. Anchors and deltas together exceed the limit, so whole values are sent. The manual now says so |

With faults and moves, the zones sent 23 to 42% of their values' bytes. That includes a value of 1.2 MB, which is never a delta.

## The other acceptance tests

| test | result |
|---|---|
| A proxy kills the sender of a `batch.Send` before or after each of its 6 requests. It restarts 30 s later, which is past the purge; a transfer has no TTL | Of 60 senders, 37 were killed at a request and the others afterwards. 51 had paid, and each of those messages was applied once |
| An asynchronous `Ack` fails for one of 7 causes, and a put follows | All 140 queued and 140 later puts were refused |
| A proxy delays or replays a `Create` past a delete and its purge, or drops its reply | Absent in 12 of 12. Without the delete, the delayed write was applied in 3 of 3. In a first attempt it was not, for a cause that was not traced, so that attempt does not count |
| 1,000 shoppers read page 1 or page 2,000, in both directions, by `Client.Scan`, `View.Scan` and `RKV.SCAN`, and forwards by `SCAN`. Three runs | Median ratios of 0.69 to 1.27 in 41 of 42 cases. One `View.Scan` had 2.18, or 47 against 21 µs, and 1.05 and 1.06 in the other runs. No wrong page, and no lost cursor in 460,000 |
| Names, counters, stock and the comparison with Valkey | The tests in cmd/ringkv passed |
| Messages, conditional writes and pages in C and in .NET, with about 30 invalid or refused calls | As documented. In C#, a null body or value throws `NullReferenceException`, which was not changed |
| `du` and `delete --prefix`, about 35 cases | As documented, but a refused delete said "nothing was imported". Fixed |

Not checked: power loss, TLS, the hour of a retained tombstone, and the rate of 5,000 messages/s.
