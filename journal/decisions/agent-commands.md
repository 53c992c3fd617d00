# The agent's cursors, updates and messages

## The problem

Used as a studio would, two agents sold 155 of a stock of 100, since no command was atomic across them. `SCAN` kept 64 open scans, so the 65th reader of an auction lost its cursor. No Redis GUI could open a key, for lack of `TYPE`.

## Cursors

A cursor of 64 bits cannot hold a key, so a table maps it to the last key of its page.

| option | why not |
|---|---|
| One LRU list | A scan with `COUNT 10` issues thousands of cursors a second, and would displace a waiting reader's within seconds |
| A cursor for one call | A client that repeats a `SCAN` after a timeout would lose its place |
| Keeping the scan open, as `RKV.OWNED` does | Each holds pages of all ranges |

The table counts how often each cursor was issued and presented. Spent cursors have a quarter of the memory, and so displace only each other. A cursor is a hash of its key, so the readers of one page share it.
**Cost.** Each `SCAN` now asks every range, where the old one served several calls from one page.

## Updates of owned keys

The design said that a command reads its key "through phase 1". `Acquire` does, but it also takes a released or a lost key, and leaves an absent one owned: a `GETDEL` of nothing would have locked other names out.
A plain read may lag the name's previous epoch. So the agent uses the resumption of `Writer.Scan`, which takes only a key of its own name, and then a put with `IfExists`. It holds the key's lock across both.

`INCR` must keep the deadline. Writing the remaining TTL again would move the deadline by a round trip each time, so a busy rate limiter would never expire. The put copies the record's `Expiry`, as an acquisition does.

**Cost.** An update saves two records, and a connection runs one at a time. A connection may output nothing while it holds a lock, so overlapping them would need a second kind of lock. Keys under `--unowned-prefix` need neither.

## Messages

A failed commit with an acknowledgement blocks its keys in the writer. The agent refuses some transactions itself, for syntax, memory or an unknown message, and a pipelined `SET` would then save the message's effect without its acknowledgement.
So the agent follows a transaction's keys even after it is aborted, and blocks them too. The read of an update is a resumption, which would have ended such a block. It is marked as internal, and does not.

## `DBSIZE`

The nodes' activity reports have a count, which is 2 to 4 s old. A GUI on a new development cluster would show 0 beside its keys, so the agent counts up to 1,000 keys by a scan first.

## Measurements

`INCR`s a second through one agent, on 3 nodes and a busy machine, in one run each. One client got 850 `SET`s.

| | owned | under `--unowned-prefix` |
|---|---|---|
| 1 client | 217 | 467 |
| 16 clients, one key | 223 | 2,149, since the client combines them |
| 50 clients, 10,000 keys | 8,636 | not run |

Redis Commander 0.9 with `--use-scan` listed keys and opened one, with its type and TTL.
