# The agent's four state machines

## The problem

The agent was one package of 8,554 lines. `connection` had 152 methods, and reached through `c.server` into 13 mutexes. No simulation covered it.
Five known issues were about its cache and its wide reads, and each earlier fix had added a mechanism: sets of absent keys, expiry phases with late keys,
a second pool with a guess of an outage, a lock for oversized reads, and a first part of a load.

## The design

| package | decides | its simulation checks that |
|---|---|---|
| `order` | when a write may be submitted | no write of a closed connection overwrites a later one, locks isolate, no open connection is refused, and no wake is lost |
| `cache` | which references of the view the agent owns | a served key stays until its eviction, and no reference or byte leaks |
| `notify` | changes and invalidations | no reply has part of a commit, no client caches a value from before a commit that it has seen, and all converge |
| `budget` | who gets memory | the shares hold, partial commands do not deadlock, and reads neither evict nor pass the limit |

`resp`, `socket`, `pipeline` and `writers` hold the plumbing. `connection` has the commands.

**One event loop for all four was rejected.** A cached read would then cross goroutines, which [cost half of its CPU](agent.md#goroutines-for-each-connection). Each machine has its own mutex, and a cached read takes none.

### The cache records what it has served

The old cache gave no entry to a key that the view already had, and later guessed from a bitmap of hashes which keys had been read. Every one of its faults came from that guess.
Now each served key has an entry. Under a prefix the entry owns no reference, and gets one when the prefix expires. A key that only another command's load keeps in the view is a miss, so its reader takes a reference of its own.

| option | why not |
|---|---|
| A reference for every served key, also under a prefix | A prefix with a million read keys would put a million subscriptions on the nodes |
| A map under a `sync.RWMutex` | A shared lock and two cache misses for each key of a read. The table of hashes needs no lock, and one miss |
| A flag in the view's entries | An absent key under a prefix has no entry there |

**Cost.** A key that is read under a prefix now counts 300 bytes and twice its length, and its first read takes the mutex. Such entries are added only up to 1/32 of the limit past the eviction target, so a prefix that fills the limit causes no churn.

### A load first asks each range

A transaction with several reads, or a read of over 4,096 uncached keys, first watches one key of each range. Only the reads whose ranges have answered go on. That one rule fixes both the read that failed beside an unavailable one, and the wide read that evicted before it failed.
It costs one round trip. One watch for each read was rejected: a `MULTI` of 10,000 reads would need 10,000 goroutines, or several timeouts in a row.

### Room for a read is part of a key's size

The journal said of a wide read of a full cache that "no rule gives both: the memory can only come from the keys". It can come from them in advance. The new entry is about 140 bytes smaller than the old one, and the
eviction target keeps those bytes free. So one read of all cached keys always fits, and the cache holds as many keys as before. A read reserves its items at its first key, and the others wait in order.
Streaming the reply was rejected: an eviction in the middle of it would need an error inside an array, and keys with one tag need one snapshot.

The budget keeps eight shares, since [one pool deadlocks](agent.md#the-memory-limit), but has one admission rule in place of five.

### Locks and order share one table

Transactions, waits for another name and the incomplete writes had three tables, of which two polled futures and were rebuilt periodically. Each key now has one queue of locks, and one count of incomplete writes for each writer. A future reports its end.
The first version submitted every write under the table's mutex. That would have compressed 4 MiB values there, so a Unix socket keeps the old shared lock.
The review proposed to drop the order across closed TCP connections, for about 2,000 lines less. It is documented behavior, and stays.

## What the simulations found

| finding | fix |
|---|---|
| Inherited: a connection that had closed in the listener's backlog ranked before every hang-up since that backlog formed. An earlier connection could thus overwrite its write. Seed 49 | The order of the two closes is unknown, so each supersedes the other |
| New code: a prefix was evicted while another, which covered the same keys, finished its expiry. Those keys left the view with entries that still counted as hits. 2 of 300 seeds | A closing prefix covers no key for an eviction |
| The first model of epoll reported the listener last, which is not its order of readiness. Seed 15,091 | The model |

Two connections that both close in the backlog still count in the order of their connects, since the kernel tells no other. The manual says so.

Of 13 defects that were planted by hand in the four packages, the simulations and their directed tests found 12. The model of the view never lagged the cluster, and so missed the last. It now does. `order` also passed 100,000 seeds once.

## Measurements

CPU of the agent in µs for each command, with valkey-benchmark 9.1 on a Unix socket and 100,000 cached keys of 1 KB. Nine alternating runs each, on a machine with a load average of about 25. The cells are the median and the range.

| | before | after | median ratio |
|---|---|---|---|
| `GET`, 50 clients | 21.3 (18.1-23.6) | 20.8 (16.9-23.8) | 0.99 |
| The same in pipelines of 16 | 2.92 (2.60-3.15) | 2.81 (2.64-3.20) | 1.00 |
| `EXISTS` of 500 keys | 94 (67-99) | 93 (75-103) | 1.02 |
| The same under a watched prefix | 115 (105-153) | 110 (96-122) | 0.93 |
| `MGET` of 100 keys | 109 (93-123) | 105 (86-118) | 0.96 |

A first version looked up one hash after another, and its wide reads took about 4% more in three noisy runs. It now loads the cells of 32 keys first.

Twelve clients each sent five `MGET`s of 150,000 of 160,000 cached keys to an agent of 128 MiB, in one run each:

| | before | after |
|---|---|---|
| Evicted keys | 8,606,376 | 0 |
| Errors | 1 | 0 |
| Duration | 85 s | 3.4 s |
| Peak resident MiB, of which the manual allows 158 | 166 | 158 |

**The agent did not get smaller.** Without comments and imports it had 6,441 lines, and 6,525 after this change. The deleted mechanisms paid for the interfaces between the packages, and no more. `connection` went from 152 methods to 58.
