# The agent's replies

## The problem

The agent built each reply whole, and copied it once more into the output. Four `MGET`s of 240 MB took it to 8.6 GiB under a limit of
64 MiB, `MGET` cost four times the CPU of pipelined `GET`s, and a tick of small values was slower than a local Valkey's.

## Memory

A reply that waits now holds keys, not values. When its turn comes it takes references into the view, and encodes them through a 64 KiB
buffer. Those references can outlive the view's, so their bytes are reserved against `--max-bytes`, and the cache evicts to make room.
The same four requests now leave the peak at 111 MiB, from 110 before them; each gets `OVERLOADED`.

Reading the view in chunks would need no reservation, but a key can be evicted in the middle of a reply, where no error can be sent.
Reserving when a command arrives would let a connection wait for memory while it holds some. Deferring every read made `GET k`, `SET k`
pairs wait for each earlier write, so up to 1 MiB of replies is still encoded at once.

### Scans and prefixes

Peak memory in MiB under `--max-bytes 32MiB`, with values of 1 MiB of zeros, one run each:

| case | before | change | after |
|---|---|---|---|
| Six unfinished `SCAN`s | 1,558 | A scan keeps values compressed until it returns them, and the agent's keeps none | 20 |
| A watched prefix grows by 800 values | 985 | The largest held prefix is dropped | 53 |
| The same while the agent is paused | 825 with that change | A stream fails instead of expanding into a view that is past its limit | 85 |
| `RKV.WATCH` of those 800 | 268 | The same | 78 |
| `EXISTS` of those 800 | 481 | The same | 82 |

The first version dropped a prefix whenever the view was past the limit. Another client's oversized load also takes it there for a moment, so the feed now counts
the bytes of each prefix. Charging a node's credit in decompressed bytes would fix the last three rows at the source, but a node chooses a page before it has read
the values from disk, and so does not know those sizes.

## Speed

`ringkv-bench tick --value-bytes 300` on an idle 8-vCPU machine: 2,000 reads, p50 in ms, one run of 120 ticks for each step, in this
order. Valkey 9.1 ran in each, and its range shows the noise.

| step | `MGET` | pipelined `GET` |
|---|---|---|
| Before | 3.68 | 3.66 |
| Stream the reply, and look up keys in batches | 2.10 | 3.46 |
| Parse without allocating | 1.71 | 2.72 |
| Mark used keys in a bit array, not in a `sync.Map` | 1.62 | 2.34 |
| Write without a deadline if the socket has room | 1.74 | 2.53 |
| Flush at 32 KiB (dropped) | 1.78 | 2.67 |
| Valkey | 1.82-2.30 | 2.59-2.96 |

With 3 KB values the first five steps took `MGET` from 15.5 to 3.6 ms. The direct write does nothing for a tick. It was kept for
requests that are not pipelined.

valkey-benchmark `GET` of 300 bytes on the same machine, three alternating runs: thousands a second, then the server's CPU in µs for each.

| | 1 client | 50 clients | 50 clients, pipelines of 16 |
|---|---|---|---|
| Before | 10-12, 66-77 | 84-104, 25-30 | 995-1,110, 2.7-3.0 |
| Without the direct write | 11, 71-75 | 77-87, 28-31 | 985-1,017, 2.7 |
| Shipped, on 4 processors | 12-13, 60-66 | 77-83, 26-28 | 879-1,117, 2.4-2.7 |
| On 2 processors | 11-13, 60-66 | 79-83, 19-20 | 935-1,017, 1.8-2.0 |
| On 1 processor | 11-13, 58-65 | 79-94, 11-12 | 556-846, 1.2-1.8 |
| Valkey | 10-12, 33-42 | 76-81, 9.3 | 537-826, 1.2-1.9 |

The rate matches Valkey's in every shape, but an unpipelined `GET` still costs up to three times its CPU. The guess was parsing and
allocation; they changed nothing here. A profile shows 46% in Go's scheduler, which wakes a thread for each ready connection. `GOMAXPROCS=1` removes
most of that, and is the setting for an agent with many unpipelined clients. It is not the default, because updates from the cluster and
the collector would then delay every reply. One event loop for all idle connections, outside Go's poller, should get both; it was not built.

`RKV.CHANGES` costs about 5 µs for each key, of which a profile showed a third in the B-tree that indexes the view's keys. A hash map in front of it gave 5.2 and 5.7 µs
against 6.4 and 5.3 in alternating runs on a busy machine, which is no clear gain, so it was dropped.

## Client-side caching

node-redis sends `CLIENT TRACKING ON` in its handshake and hung when that was refused, so no error could make it fail at once. The agent now implements it.
A key is registered before it is read. At first, invalidations were sent only before a read and after its reply, so that none could precede the value that it ends.
But a commit could arrive between those and the read, and a client then held one key's new value beside a cached old one, in 9 of 13,438 reads. Now they are
sent after the read and before the reply, and those of the reply's own keys again after it. `EXEC` takes its snapshots and commits before it sends anything,
since no message fits inside its array.
A key that leaves the view is invalidated too, since its changes are no longer seen.

## Many prefixes

`RKV.WATCH` listed its keys with `View.Scan`, which examines the whole view, and each change was compared with every prefix of every
connection. Both are now indexed, and pipelined watches load concurrently.

## Commits

Three paths could show part of a commit although the view never does. A read with keys that did not fit in the view mixed the view with requests of up to
32 keys; it now sends all keys of such a tag in one request. `RKV.CHANGES` read its keys one by one; it now takes further changes of the same tags until
there are none. Keeping each pass's items in the subscription would have been simpler, but would hold replaced values outside the memory limit.
That still split a commit when the reply reached its size limit. Changed keys are now grouped by tag, and a tag is taken whole at any size.
The reads of a transaction were separate commands, and now share one read of the view.

A read between two writes is refused. Answering it would need the value of a write that has no version yet.
