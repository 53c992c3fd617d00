# Backup and verification under load

All times are from `ringkv dev` with 6 nodes on one disk of a shared 32-vCPU virtual machine, at a load average of 20 to 50, with
incompressible 3,000-byte values.

## Verifying while writes arrive

Voters' digests of a slot differ whenever a write to it is in flight, so one comparison reports false mismatches under load.

| option | result |
|---|---|
| Stop writes to the range | Not built: it would put an operator command on the write path |
| Repeat until a slot's digests are equal once | Cheap, but a continuously written key need never pass. A test with such a key fails by construction |
| Repeat 4 times, then list the slot twice, each time after a barrier | Chosen. A key has diverged if it differs in the first listing and no voter changed it before the second |

The last option cannot judge a key that changes between the listings; that write replaces the record on every replica anyway.
For 300,000 keys the comparison took 0.04 s, and the scrub of 3 x 858 MiB took 12.8 s.

## Export

Export pages through slots, not through the client's scan in key order. A position `(slot, key)` stays valid when ranges split
or move, gives exact progress, and includes keys that are acquired and absent, which a scan omits. Each page follows a barrier
on one voter. Each block stores the next position, so the partial file is its own resume state. Block checksums are chained, so
a missing or reordered block is detected too.

The first version ran at 55 MB/s, and I expected the nodes' random reads to be the limit. But the command itself used about as
much CPU time as wall time, half of it in the kernel: it grew three new page-sized buffers for every page. For 572 MiB, alternately:

| version | wall time, s | CPU time, s |
|---|---|---|
| First | 13.2, 8.8, 9.1 | 8.7, 7.3, 7.4 |
| Buffers reused | 8.6, 6.7, 5.7 | 3.9, 3.0, 2.3 |
| And the next page read while one is written | 6.0, 4.8, 5.0 | 3.8, 2.4, 2.7 |

This export was no consistent cut. [consistent-backup.md](consistent-backup.md) describes its replacement, which also reads all ranges at once.

## Import

The design had a restore raise the cluster's incarnation, because restored versions could go back. Import uses ordinary writers
instead: `Put` for a new key, and `Acquire` first for an existing one. Versions only rise, views see the changes as any others,
and no client reloads, so a bulk load can run beside the game. The price is that version numbers are not preserved, and that
each owner's name is opened, which would fence a live process; import therefore checks the names first.

An import of 300,000 keys and 858 MiB into 4 nodes, killed once and resumed, took 17.5 s.

## An import that fences nobody

Opening each owner's name had two costs that the check did not cover. Restoring one player needed `--force`, which fenced the zone that once had the player,
with all its other players. And a stopped agent came back fenced, because the import's epoch looked like a successor's.

| option | verdict |
|---|---|
| Write under one name, with another as the record's owner | Fences nobody, but nodes refuse such a record, and a credential for `zone-*` could no longer `put` |
| Share the owner's current epoch | A closed or lapsed epoch is fenced at the nodes |
| **Mark a tool's open, so that `IfEpoch` ignores it** | Chosen for `import`, `put`, `delete` and `release` |
| **`--released`: write with no owner** | Chosen for a running game. It asks only whether a key's present owner is connected |

Keys that are not strings were skipped with a count and exit code 0, which a migration script never reads. Letting `--force` permit that would have made an
operator accept fencing in order to skip a hash, so it has its own flag.
