# The record names its former owners

## Problem

A zone that has lost a key must not create it again after the next owner's delete. Any other name must be able to, and so must the zone after its own value expired.
Up to 0.4 the writer inferred which case it had, from volatile evidence: claims on its keys, also inherited and stored ones, a gap of 10,000 generations, key floors,
the voters' history of expiries, and background checks. Each fix added evidence whose loss was the next bug: 16 known issues, of which four revived a key.

[sold-key-returns.md](../bugs/writer/sold-key-returns.md) proves that three promises cannot all hold: `Put` creates any new key, `Put` refuses a lost key for ever, and space is bounded.
So one promise needs a stated bound, and the evidence must be durable.

## The rule

1. A writer that takes a key from another name, by force, after a release or by adoption, lists that name in the record. Every later record copies the list, which since 0.6 [marks its overflow](../bugs/writer/former-owner-leaves-the-list.md) past four names.
2. A tombstone with a former owner stays for the retention, an hour by default.
3. `Put`, `Delete` and `Release` refuse a former owner. For any other name an absent key is new.

The writer keeps one number for a cached key, the earliest time at which its value can expire. Losing it is always allowed. A call over half the retention old creates no key.
`IfExists` needs no evidence, and so has no bound. `IfAbsent` is the explicit way back.

## Options

Failing seeds are those of a randomized model with three voters, of 20,000. It is not in the repository, and its rates say nothing about production.

| option | result |
|---|---|
| **The rule above** | No violation in 300,000 seeds, and in 60,000 after the two corrections below |
| The core of 0.4's rule | 1,461 revivals, 3,332 wrong refusals |
| `Put` of any absent key creates it | The least code, but the manual's tick loop revives a player at once: 6,145 |
| Creation is always explicit | Breaks `SET` for every Redis client |
| A flag in the writer only | 1,431 revivals after restarts, 15,500 refusals of expired keys |
| Keep a record until the name acknowledges it | If the library acknowledges, the next `Put` revives the key. If the program must, up to 432 million records a day stay |
| Retain every tombstone | Pays for every expiry, and the writer must still know which keys it had |
| Durable key floors and expiries | Only moves the limit of the inference |
| All former owners | Up to 400 names in each write |
| The rule without the retention; with an expiry, or a third name's create, that drops the list; without the cached time | 2,054; 3,400; 1,462; 1,039 revivals |

## What the first design had wrong

Both showed only when a prototype ran the manual's recipes on real processes.

- **An adoption was no loss.** The adopter deleted a key, the zone reconnected and saved its memory, and the key returned. Now the adopter lists the stored owner like any taker. That also removed a fence from phase 1.
- **One name, and a flag for "many" that refused all but the last writer.** After two moves and a delete, a zone that never had the key was refused, and an adopter's commit lost the player's gold. Now the oldest of five names drops out, and an import's name is never listed.

## Changes while building

| planned | built | why |
|---|---|---|
| Names in the record | Their 64-bit hashes | Four names of 255 bytes would need 80 bytes of pointers in every header, or an allocation in each lookup. Two of 100,000 names collide with a probability of 3 in 10^10. The cost is that no tool can print a former owner |
| 4 bytes in each index cell | 48 bytes in a side table, only for a key with a lineage | With four names nearly every lineage is unique, so interning saves nothing. Other keys pay nothing |
| A retained tombstone has a TTL | Each store gives it a deadline | Several functions assume that no tombstone has a TTL, and so do clients of 0.4. The writer need not know the nodes' setting. A copy restarts that replica's deadline, so the retention may end late, but never early |
| A tombstone names its author | Only a released value does | Only "many" read it |
| Views ignore a tombstone that replaces one | Nodes hide a retained tombstone after the purge delay, and its end altogether | A view has forgotten the first tombstone by then. Readers, also those of 0.4, see exactly a purge |
| A flag bit announces the fields | A bit above the checksum does | 0.4 ignores unknown flags, and would misread what follows. It refuses a checksum of 33 bits. Only replies to clients omit the lineage, so a message that precedes a handshake cannot lose it |
| Conditional puts are never coalesced | Puts with `IfExists` are, with each other | They succeed or fail together, and the tick loop uses them |
| The disk's version rises on the event loop | In the log's next write | The first version stopped the node if a copy-on-write disk was full |

An unanswered put is repeated over an absent key that does not list its name. That proof does not hold for an import's name or beside four listed names, where the outcome stays unknown.

In `MULTI`, Valkey skips a `SET NX` that is not met and applies the rest. A commit cannot, so the agent refuses it there, and `RKV.SET` fails the whole commit.

## Measurements

- **Code.** The change of the writer removed 2,366 lines of the product and added 727, with the conditions. The format and the nodes added 575 and removed 122.
- **A key that never changed owners** takes the same bytes on the wire, on disk and in the index. A header in memory grew from 80 to 120 bytes.
  `BenchmarkVoterWrites` took a median of 1.69 µs of the event loop for a write before (1.18 to 2.55), and 1.79 after (1.37 to 2.83), in 14 alternating runs on a busy machine.
  It allocates about 50 bytes more. The store's change of a key had 17% of both CPU profiles. So a cost of a few percent is possible; a pointer to an interned lineage would return 32 of the 40 bytes.
- **An upgrade from 0.4** on real processes, with one rollback of a node: 49,518 calls through agents of both releases, and no error.
